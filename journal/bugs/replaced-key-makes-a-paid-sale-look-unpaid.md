# A replaced key made a paid sale look unpaid

**Found by** a model testing the clients.

**How it showed.** With the desk's old key, `sale` exited with 1, as for unpaid. If the key's file was marked as a desk's, the repeat of a saved `pay` or `refund` exited with 1 too, and otherwise with 4.

**Cause.** 1 is both `sale`'s "no" and the status of every failure that has no other. Each earlier fix had given one more failure a status. And a denial had none, even inside an error that said "in doubt".

**Fix.** `sale` exits with 1 only for `ErrNotPaid`. Whatever else would have given 1 gives 3, which covers a locked folder and a desk that is starting. A denial before a repeat leaves that in doubt, as an outage does.

**Rejected.** 3 at an heir. Its answer is checked, since [a reference is one desk's own](heir-calls-a-sale-unpaid.md), and it names the desks to ask too. An heir cannot read its leavers' sales,
and a request writes nothing. So it would have to give 3 for each of its own unpaid sales for ever, and its tills could never learn "no".

**Tests.** `TestAReplacedKeyCallsNoSaleUnpaidAndNoRepeatFailed` in e2e, which replaces the case of this name, and `TestNoFailureOfAQuestionExitsAsItsNo`.

**Cost.** A script that repeats on 3 or 4 goes on until someone gives it the new key or token. The message says which.
