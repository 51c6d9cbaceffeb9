# After `node recover`, `fate` called a lost payment waiting

**Found by.** A model that tested the nodes on real processes.

**How it showed.** Three operators lost their disks, and with them a payment and a direct note. The runbook said to check with `fate`, which said `waiting` of both. Their repeats said `saved`, and sent nothing.

**Cause.** Operators say only whether a note is consumed. "Not consumed", and the folder's own "saved", made `waiting`. Only a claim compared the folder with the chain, and neither command made one.

**Fix.** `fate` and a repeated `pay` compare the folder's last transition with the chain. If the chain lacks it, `fate` asks only the operators, and `pay` is in doubt, and says to repeat it in a new folder.
TypeScript's `fate` looks for a waiting payment in its transition, and says `unknown` if it is not there. The runbook and the nodes' warning say what `fate` cannot show.

**What is left.** No call tells a sender whether a mailbox holds a note, so a lost direct note is still `waiting`. To send the bytes again at every repeat was rejected: the id's record may be lost too,
and another folder may since have sent another note under it. Repeats in [Go and at a running desk](go-repeat-of-a-lost-payment-stays-saved.md), and in [TypeScript](ts-repeat-of-a-lost-payment-stays-saved.md), were fixed later.

**Tests.** `TestALostPaymentIsNeitherWaitingNorSaved` and `TestTheBrowserClientDoesNotCallALostPaymentWaiting` in e2e.

**Cost.** One read for `fate` and for a repeated `pay`, and up to two for TypeScript's `fate` of a waiting payment.
