# With an `Accept`, a payout was booked as a debt

**Found by.** A model that tested the clients on real processes.

**How it showed.** A desk's chain listed its bank. A Go program with `AcceptFrom` paid that bank's 100 USD out again, and the bank then spent them at another desk.

**Cause.** A draft got no policy if `Accept` judged the notes. But the same list also says which payments are payouts.

**Fix.** Payouts follow the chain's list, with or without `Accept`. For the same reason, a recovered desk with an `Accept` now pays nobody on [its forgotten list](recovered-desk-owes-its-bank.md) until it states one.

**Test.** `TestADeskWithAnAcceptOwesItsListedBankNothing`.

**Cost.** Such a program must state its list once after a recovery, with `Credit` or `receive --credit-from`. A bank that only a function names is still paid like a wallet, since a writer cannot ask a function whom it lists.
