# An earlier release's standby kept the records of lost transitions

**Found by.** A model that fixed [the repeats of lost payments](go-repeat-of-a-lost-payment-stays-saved.md), by reading. The test below then showed it.

**How it showed.** A desk passed a wallet's payment on and took a return, and a standby of an earlier release read that. Operators resumed from old disks and lost it, and the chain grew as long again.
The standby took over. It let the payee spend 7 that it never got, and dropped a true return of 5 as one that had come back before.
On real processes, with a standby of `04f6aac`, a treasury of 1,000 came to a total of 1,070.

**Cause.** Such a folder has no hash of what it read, so it is checked by its last ids, and these transitions had none. Its one comparison with the chain then put back each record
that the chain had ever written, and left alone those that the chain had not.

**Fix.** That comparison also deletes each record that the chain lacks. The register is then the one that an empty folder would read. (`client/recheck.go`)

**Left.** A folder that `2215f96` had already compared took [a second fix](compared-folder-keeps-a-lost-debt.md). The runbook says to replace every folder after such a loss.

**Test.** `TestAnEarlierReleasesStandbyKeepsNoRecordOfALostTransition`.

**Cost.** That one comparison also scans the folder's records, tags aside, and keeps the keys of the chain's returns in memory.
