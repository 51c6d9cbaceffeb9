# A flooded teller dropped a payment that it should have sent back

**Found by** a tester, on real processes. After 20,000 notes of a stranger's, nine of ten payments of 40 to a teller never came back.
They were a lone key's, made before the teller's first start, or another treasury's desk's.

**Cause.** `giveBack` counted such a return among the 4,096 answers that a teller holds for outsiders, and dropped it when those were used up.

**Fix.** A return is always held, as at a desk. Only answers that carry no money are dropped. The count still has both, so stored counts stay right.

**Rejected.** Having every payer ask whether its payee is a teller leaves the payments that are made before its first transition, and those that are on their way.
Leaving the note in the mailbox makes each pass read it again, and each order wait for that.

**Cost.** A stranger who forges payments from a chain of its own, and keeps its mailbox full, adds about 200 bytes to a teller's register for each.
Its token's rate bounds that, as it bounds the accounts that a wallet can leave by paying cents to new keys.

**Tests.** `TestAFloodedTellerDropsNobodysMoney`, and the break "a flooded teller drops a payment".
