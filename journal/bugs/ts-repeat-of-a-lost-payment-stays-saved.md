# TypeScript called the repeat of a lost payment `saved` for ever

**Found by.** A model that tested the fixes for recoveries on real processes.

**How it showed.** After `node recover` and two later payments, `pay` with a lost payment's id said `saved`, and paid nothing. By reading, `fate` called such a payment `returned` if the desk on its way had left.

**Cause.** The outbox answered from a stored outcome, and no write ever compared that with the chain. `fate` looked in the chain only if every leg was waiting.

**Fix.** A repeat gives a stored payment or refusal again only if the chain has it. Otherwise the letter is in doubt again, and is repeated under a claim: the id is paid once,
unless some device has paid it since. A lost refusal is recorded again, and never paid from that store. `fate` asks the same question first.

**Rejected.** To let the store's word stand when no operator answers, as the commands do. A wallet that stayed open through the loss gets no answer that it accepts, so it would say `saved` of just those payments.

**What is left.** The first release's chains recorded no ids, so a payment of that release is answered from the store: to pay it again could pay twice.
A letter that an earlier release stored of another device's payment looks the same. `sent()` lists the store as it is.

**Tests.** `TestTheBrowserClientRepeatsALostPaymentOnce`, `TestTheBrowserClientDoesNotRepeatALostRefusalOfWhatIsPaid` and `TestTheBrowserClientDoesNotCallALostPaymentReturned` in e2e.
`TestTheBrowserClientDoesNotCallALostPaymentWaiting` got its payment by repeating it, which now pays it. It takes it from `sent()`.

**Cost.** A repeat of a payment that has ended takes a read or two, and is in doubt in an outage. `fate` makes those reads for every saved payment.
