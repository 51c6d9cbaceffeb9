# A wallet's refusal of a leaver's payment was lost

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A desk paid a wallet that did not trust it, and left. The wallet's return bounced, and the wallet discarded it.

**Cause.** Only a desk sent a bounced return on to the heir.

**Fix.** Any key does, whenever it does not credit the money itself. The heir checks it against its debt, as before.

**Test.** `TestAWalletSendsWhatItTurnsDownToTheHeir`.

**Cost.** A wallet follows a closed desk's heirs, once for each such desk.
