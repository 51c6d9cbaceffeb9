# A Go program that lists a desk with `AcceptFrom` credits its replaced key's deposits

**Found by** a model that tested the fixes for stolen keys. After `desk recover`, the old key sent a million directly, and such a writer credited it.

**Cause.** A writer asked about replaced keys only for the senders in its policy, and `Accept` takes the policy's place.

**Fix.** It also asks about the senders that `AcceptFrom` names. A function of the program's own still decides alone, since asking about every sender would be a read for each wallet.

**What failed.** The first fix learnt whom `Accept` lists by calling it on each sender's first note of a page, inside the writer's loop. A model that tested the clients broke that twice.
An `Accept` that turned down a euro before it asked `AcceptFrom` credited the thief's next note. And one that took 20 ms held up the desk's payments for 20 s. Now `Accept` judges each
note once, outside the loop, and the writer asks afterwards.

**Tests.** `TestAThiefDepositsNothingWithThoseWhoAcceptFromTheDesk`, `TestAnAcceptThatTurnsDownAThiefsFirstNoteCreditsNoLaterOne` and `TestAWriterPaysWhileAcceptJudgesADeposit`.

**Cost.** `Accept` sees a thief's note, which is discarded whatever it says.
