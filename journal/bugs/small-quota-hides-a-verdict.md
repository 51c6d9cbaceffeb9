# With a small quota, a full wallet never learnt that it had paid

**Found by** a model that checked a record of requests.

**How it showed.** `pay` stayed in doubt while the shop had the money, and the old balance had no mark.

**Cause.** Clients took a mailbox for full only from 128 KiB.

**Fix.** A wallet also asks an operator whether its teller's notes wait for room. A floor for `mailbox_quota` was rejected, since nodes with a smaller one would not start.

**Tests.** `TestAWalletKnowsThatItsMailboxIsFullHoweverSmallTheQuota`.

**Cost.** One more call, with no barrier, beside each read of a wallet's balance. That is on the main path, and was not measured.

**What is left.** Past 256 waiting advices the teller omits the rest. That history stays lost, and after `receive` the balance can be old for 30 s with no mark.
