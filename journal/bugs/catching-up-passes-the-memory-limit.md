# A small node that caught up passed its memory limit

**Found by** a tester. An empty node with a limit of 256 MiB took up to 316, and one with 128 took up to 208. A container would have killed it at each start.

**Cause.** A node granted each peer as much as its disk had lately finished, whatever memory it had. Each byte in flight is held four times. The store also kept three buffers of up to 8 MiB, in each loop.

**Fix.** All grants together fit a part of the memory, and so do those buffers. See [the numbers](../memory-limits.md).

**Tests.** `TestAllGrantsTogetherFitTheMemory` and `TestASmallStoreKeepsNoLargeRoundsBuffers`.
