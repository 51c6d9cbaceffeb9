# A test changed with the tick

`TestEachStrainLengthensTheTickWithinItsLimit` pinned a full node's tick at 4 ms. It now pins it at 2 ms, which is [the new rule](../peak.md#the-tick-is-held-to-2-ms).
