# A desk that had handed over never answered a close

**Found by** a model testing the clients. A wallet paid it 1 USD after the hand-over.

**Cause.** A member answered only once it had consumed all that the root covers, and such a desk consumes no payment.

**Fix.** It counts the payments that it leaves waiting as its own, like any money on its way.

**Test.** `TestADeskThatHasHandedOverAnswersForThePaymentsThatItLeavesWaiting`.

**Cost.** One question for each such payment.
