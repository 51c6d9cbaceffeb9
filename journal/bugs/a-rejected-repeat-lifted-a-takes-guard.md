# A rejected repeat lifted the guard of a take in doubt

**Found by** the tester of connectors. A repeat with a newer link exited with 2, and the next run without `--id` traded a second time.

**Cause.** `guardRepeats` took any outcome but "in doubt" for settled, and `ErrKeyReused` comes as `Refused`.

**Fix.** `Result.Settled` tells an id's outcome from a call that was turned down. The guard's message also names the link that the repeat needs.

**Test.** `TestATakeInDoubtIsNotMadeTwice`.
