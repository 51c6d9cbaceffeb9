# A leaver's `fate` said `returned` of a payment that its payee kept

**Found by.** A model that tested desks and wallets on real processes.

**How it showed.** A desk paid another treasury, and left. The payee sent that back, then listed the desk, and so kept the money when its return bounced. `fate` with the leaver's key said `returned` for good. The balances were right.

**Cause.** `fate` believed a return in the mailbox of a desk that would never consume it.

**Fix.** If the desk is leaving or has left, such a payment is `unknown`, with the outcome `saved` and a reason. The leaver's key cannot see whether the payee or the heir got the money.
A bounce, and the notice about a direct note, still count. The TypeScript client has no desks.

**Test.** `TestFateDoesNotBelieveAReturnThatALeaverWillNeverTake`.

**Cost.** One more call when a return waits.
