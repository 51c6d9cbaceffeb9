# A payment to a desk that was joining was counted twice

**Found by.** A model that tested the money rules on real processes.

**How it showed.** Of 1,000 that were deposited, a desk paid 400 to a new colleague that it had not heard of yet. `verify --total` said 1,400 for ever.

**Cause.** The payer recorded a debt, as to a wallet, and the newcomer credited the payment as a colleague's. The rules then ignored that record, and the total added it up.

**Fix.** Being listed does not make a key a desk, but joining does, and that must be its first write. So all records for a key that has joined are void. No note with the
account's own stamp draws on them. A disclosure, a hand-over and the check before leaving ask the operators which of the listed payees have joined, and leave those out. (`client/newcomers.go`)

**Test.** `TestAPaymentToADeskThatJoinsLaterLeavesNoDebt`. `TestADeskCannotSpendAgainWhatItWasPaidBeforeItJoined` tries to create money with the record.

**Rejected.** Deleting the records once the payer learns of the joining would leave every root until then wrong, and for good if the payer never writes again.

**Cost.** One question for each colleague with a record, in those three commands. Void records stay in the register.
