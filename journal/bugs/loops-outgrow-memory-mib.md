# Loops outgrew `memory_mib`, and multiplied a token's allowance

**Found by** a tester. A node with eight loops and `memory_mib = 128` kept 182 MiB with no overload. A reader of the code found the allowance.

**Cause.** Each loop sized its caches for at least 128 MiB, and no start compared the loops with the memory. Each also gave a token the node's whole allowance for copying.

**Fix.** The caches fit the loop's share, and a start refuses a share under 32 MiB. The loops tell each other what they charge a token. See [the numbers](../memory-limits.md).

**Tests.** `TestAStartNeedsMemoryForEveryLoop`, `TestTheRestingRecordsFitTheNodesOwnMemory` and `TestATokenHasOneAllowanceAtAllLoops`.
