# `receive` beside a healthy desk fails while an heir's return waits

**Found by** a model that tested [the fix that makes such returns wait](closed-desks-heir-takes-a-bounce.md). While a colleague had handed over and not yet left, `receive` exited with 1: "the desk has not consumed the waiting notes yet".

**Cause.** It waited for every note in the mailbox, also for those that the desk postpones.

**Fix.** It does not wait for the return of another desk's payment.

**Test.** `TestReceiveWaitsOnlyForNotesThatTheDeskIsSureToConsume`.

**Cost.** Such a return may be printed only by the next `receive`.
