# The carry-over stranded money that a desk paid after the wallet had paid in

**Found by** a model that tested the operator's tools. Under the first release a wallet paid a desk 100 of a bank's money, and was later paid 90. The carry-over recorded no debt, so the wallet could never spend the 90.

**Cause.** It subtracted all that a wallet ever paid from all that it was ever paid, in any order.

**Fix.** A tally also says what was credited before this desk had paid the wallet that much. As far as no other desk ever paid it either, that was not the treasury's money, and is not subtracted.

**What failed.** The first idea subtracted such early credits from the other desks alone. That creates money if a wallet paid each of two desks with the other's.

**What is left.** Desks' chains have no common order. So a deposit at one desk is still taken for the spending of what another paid later. Notes' times could order them, but a slow clock would then let a wallet spend twice. And money that one wallet paid another under the first release stays owed to the first: no desk saw that payment, and a wallet's own word is worth nothing.

**Test.** `TestWhatAWalletPaidInBeforeItWasPaidIsNotDeducted` in client.

**Cost.** `desk tally` holds the desk's flows in memory, to put several folders in order.
