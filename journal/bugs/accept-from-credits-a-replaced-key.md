# A Go program that lists a desk with `AcceptFrom` credits its replaced key's deposits

**Found by** a model that tested the fixes for stolen keys. After `desk recover`, the old key sent a million directly, and such a writer credited it.

**Cause.** A writer asked about replaced keys only for the senders in its policy, and `Accept` takes the policy's place.

**Fix.** It also asks about the senders that `AcceptFrom` names. A function of the program's own still decides alone, since asking about every sender would be a read for each wallet.

**Test.** `TestAThiefDepositsNothingWithThoseWhoAcceptFromTheDesk`.

**Cost.** `Accept` sees a sender's first direct amount in a page once more.
