# `pay` without `--id` repeated a payment in doubt

**Found by** a model that tested the desks, and by one that checked a record of clients' requests.

**How it showed.** `pay` exited with 4, and the same command paid again: beside a running desk at once, and alone by saying "refused" while the outage lasted.

**Cause.** The guard stood in the path that opens a writer, after both the desk's path and the refusal in an outage had returned.

**Fix.** `guardRepeats` wraps every path. It files a drawn id before the try, and removes it only when a run has the outcome.

**Test.** `TestARunWithNoIDDoesNotRepeatWhatADeskLeftInDoubt`.

**Wrong guess.** Reading the desk's own folder is no guard. The desk may settle the payment with nobody told, and its folder shows a saved payment as open until its next write.

**Cost.** One small synced file for each such run. Equal payments without `--id` take turns.
