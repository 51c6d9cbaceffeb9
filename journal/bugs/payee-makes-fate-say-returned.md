# A payee could make `fate` say `returned` of a payment that it kept

**Found by.** A model that tested the clients on real processes, with a changed client as the payee.

**How it showed.** A payee kept 500, and sent 1 in a note that called that payment a declined direct note. `fate` said `returned` for good, with the payee's reason. The balances were right.

**Cause.** `fate` matched a return by its sender and the note's id. It took the notice about a direct note for a payment's return, in Go, in TypeScript and on the page. In Go it also believed a waiting return with the wrong asset or output, and in another folder the wrong amount.

**Fix.** Such a notice counts only for a direct note. Go checks a waiting return against the payment's tag in the chain, as the writer and the TypeScript client do.

**Tests.** `TestFateBelievesNoReturnThatDoesNotMatchThePayment`, `TestOnlyADirectNoteIsReturnedByItsRecipientsWord`, and the last in `ts/test/fates.test.ts`.

**Left.** From reading: a payment of the first release has no tag to check, so its false return is believed until the writer consumes that. [Two more holes](fate-believes-a-return-of-spent-money.md) were closed later.

**Cost.** One more read of the chain when a return waits. TypeScript's `bringsBack` takes a third argument, `direct`.
