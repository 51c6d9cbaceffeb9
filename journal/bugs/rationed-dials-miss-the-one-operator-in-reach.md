# A wallet was refused though one voting operator was in reach

**Found by** a tester, with a firewall. A returning Go wallet whose UDP is dropped, and which reaches one operator, failed 14 of 30 payments. With just two operators frozen it took 4 to 6 s. In TypeScript, one key in five never got to the one operator in reach. Release 0.7 paid them all.

**Cause.** [The pauses against a full link](../storm.md) left a call of 5 s too little time to try all five. In Go, the fourth dial also closed the first three before their UDP's head start of 1 s had ended, so they never tried TCP. And when TCP reached a frozen node, the pool took that second for a long line, hung up on the other dials, and waited three more.

**Fix.** Every operator gets one whole try in about half of a call's time, and only further tries are rationed as before.
In Go, pauses last at most an eighth of the timeout until all are dialled, each has a socket, and none is closed within 2 s. A line is timed without the wait for UDP. In TypeScript, an operator's first ask waits for no pause, and the wait for a card stops growing at the third.

**Cost.** On a full link, a wallet whose first three asks are all lost now also dials TCP at those, and a browser makes five asks in 2 s where it made four. No surge was run with this.

**Tests.** `TestAWalletFindsTheOneOperatorInReachThoughItsDatagramsAreDropped`, `TestAWalletThatRemembersAllAsLostFindsTheOneInReach`, `TestAWalletWhoseDatagramsAreDroppedWaitsForThemOncePastFrozenOperators`, and "a wallet finds operator … in half of its time" in `ts/test/lines.test.ts`. The tests of the pauses are unchanged.
