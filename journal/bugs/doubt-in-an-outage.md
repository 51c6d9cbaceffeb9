# With no majority, a returning wallet's write was in doubt

**Found by** a model that read the promises against the brief. Promise 5 had been given an exception for it, and the independent check an excuse. It also failed `TestWipedOperatorDoesNotMakeAMajority` in one run of five.

**Cause.** Over TCP, a wallet that had a node's card sent its write in its first packet. If that node was frozen or had restarted, nothing could prove that the write was not taken. Visits over UDP already asked first, and so did the browser's writes, so what was left was a Go wallet whose UDP is blocked.

**Fix.** [Every visit asks first.](../always-ask.md) The exception and the excuse are gone.

**Tests.** `TestAReturningWalletsNoteIsRefusedWhileItsOperatorIsFrozenOrDown` now runs over TCP too, where it failed before. The simulator has `TestAReturningWalletIsRefusedPastFrozenAndRestartedOperators`, and `ts/test/lines.test.ts` the same for the browser, which needed no change.
