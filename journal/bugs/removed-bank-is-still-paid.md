# A bank was still paid after its removal

**Found by** models testing the clients and the record. A running desk paid it for 2 s, a desk on a slow link at any time, and a teller if an auditor had applied the change.

**Cause.** A desk read the roster before a deposit, and not before a payout. A teller ignored an auditor's notice of the change.

**Fix.** A desk reads the roster before it pays a bank, and a teller heeds any member's notice.

**Test.** `TestNobodyPaysABankOnceItsRemovalIsInForce`.

**Cost.** One read for each transition that pays a bank.
