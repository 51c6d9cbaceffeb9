# A disk near its reserve never fetched the history that it had missed

**Found by** a model testing the operator's tools. The fix for takeovers that filled a disk caused it.

**How it showed.** With disks just above their reserve, five nodes were killed once each, in turn. All then owed a few kilobytes for good, and a desk could not receive an older deposit.

**Cause.** Such nodes drop history at once, so a short absence makes a debt. Mending treated it like a whole sibling's history, and kept it out of the reserve.

**Fix.** The list of debts records their cause. One from an absence is paid for as long as the node would have stored those transitions had it been there.

**Test.** `TestACrampedNodeFetchesTheHistoryThatItMissed` in internal/sim/traps.
