# A wallet that was last used before tellers lost a payment to a recall

**Found by** a model testing upgrades. The payee had run `receive` under `871c664`, and upgraded after the claim period.

**Cause.** A teller knows of a use only by an open account or a sign of use, and those releases left neither.

| option | verdict |
| --- | --- |
| Ask the operators whether the wallet's chain has begun | Anyone can found a treasury, and so ask. That tells everybody which addresses are in use. It also misses a wallet that only ran `balance`. |
| Count a wallet that was paid before tellers as used | Chosen. Every payment to it was final then. |

**Fix.** The teller grants no recall from a wallet that has swept money, and none of a payment that a desk passed on. A key that has become a desk is left out, since it can give no order.

**Tests.** `TestNothingIsRecalledFromAWalletFromBeforeTellers`, and the economy's oracle.

**Cost.** A payment to a lost key that has money from before tellers cannot be recalled.

**Still open.** A wallet that had spent everything, or whose desks have not swept by the end of the period, looks like a new key in every record that a teller may read.
