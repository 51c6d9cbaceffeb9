# A payee could make `fate` say `returned` of a payment that it kept

**Found by.** A model that tested the clients on real processes, with a changed client as the payee.

**How it showed.** A payee kept 500, and sent 1 in a note that called that payment a declined direct note. `fate` said `returned` for good, with the payee's reason. The balances were right.

**Cause.** `fate` matched a return by its sender and the note's id. It took the notice about a direct note for a payment's return, in Go, in TypeScript and on the page. In Go it also believed a waiting return with the wrong asset or output, and in another folder the wrong amount.

**Fix.** Such a notice counts only for a direct note. Go checks a waiting return against the payment's tag in the chain, as the writer and the TypeScript client do.

**Tests.** `TestFateBelievesNoReturnThatDoesNotMatchThePayment`, `TestOnlyADirectNoteIsReturnedByItsRecipientsWord`, and the last in `ts/test/fates.test.ts`.

**Left.** These come from reading, and last only until the writer consumes the note. Go's `fate` does not read a desk's debts, so it believes a well-formed return of money that the payee has already spent. And a payment of the first release has no tag to check.

**Cost.** One more read of the chain when a return waits. TypeScript's `bringsBack` takes an optional third argument, `direct`. A caller that leaves it out gets the earlier answer, which believes such a notice.
