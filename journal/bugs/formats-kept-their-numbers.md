# The formats changed, and kept their numbers

**Found by** reading, and by a model that tested upgrades (`rolling-upgrade-from-4a9cd4a1-stops-writes`). Release 0.7 and its successor both printed client protocol 4, peer protocol 6 and store 6.
So the runbook's rolling upgrade seemed to apply. The first new node never got ready, old wallets' payments stayed in doubt, and writes stopped at the third operator.

**Cause.** The later work was written as a part of 0.7, which was then released without it.

**Fix.** Client protocol 5, peer protocol 7, store 7, and 3 for state folders and the browser's database. Old programs are turned away, and told why.

**Tests.** `.ci/upgrade 4a9cd4a1 6`, and `TestTheDataOfEachReleaseWithTellersOpensWhole` on that release's data, with trades and three loops.

**Cost.** Every program must be upgraded with the nodes.
