# A folder with a lost transition took over a longer chain

**Found by.** A model that tested the last fixes on real processes.

**How it showed.** Operators resumed from old disks, and lost a desk's payment of 500. The desk made two payments from a new folder, and was then started on the first one. It paid an id a second time,
called the lost payment saved, and wrote its stale debt into the chain. The treasury's total was 1500, of a deposit of 1000. A wallet's folder read on in the same way.

**Cause.** A claim stopped only if the chain was no longer than the folder's. Otherwise the writer read on from the folder's number, and never compared the hashes there.
A standby's register, which `desk prepare` takes past the folder's head, had only a number.

**Fix.** A folder stores the hash of the furthest transition that its register reads towards. Before a takeover, `Prepare` or `ReadPolicy` stores anything new, the chain must have that transition, or the
folder's head if that is later. A writer also stops if its register is ahead of the chain that it has claimed. A repeated `pay` checks a standby's answer too. (`client/astray.go`)

**Test.** `TestAFolderWithALostTransitionStopsHoweverLongTheChainGrows` in e2e, for a desk, a wallet and two standbys.

**What is left.** A standby that an earlier release prepared has no such hash until this release prepares it. So the runbook says to replace every folder.
A model that tested this fix showed it, and [a later fix](go-repeat-of-a-lost-payment-stays-saved.md) finds that hash.

**Cost.** One read in a takeover, beside the others, and one in `Prepare` and `ReadPolicy`. One more record in the folder.
