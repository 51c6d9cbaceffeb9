# Tests replaced with the fixes for overloads

| Was | What guards its promise now |
| --- | --- |
| `TestTheWaitForAVerdictIsAdmittedWithItsOrder`, which demanded the class of the notes. That was the cause of [the surge](../surge.md). | `TestTheWaitForAVerdictIsAdmittedWhateverHoldsUpOrders`. The wait must still give way nowhere and take no window, and must now pass 1,000 waiting orders under every load. A model that checked it found the first version weaker, so it also demands a note's weight and patience. |
| The list of known misses in `swarm/known_test.go` | Wallets dial their spares later, which draws every seed anew. No limit changed. Four misses went, and none came. Of those that stay, the worst p99 of `two-ailing` rose from 623 to 748 ms, and that of `one-slow-node` from 453 to 958 ms. |
| The model of hosts in `standby_test.go`, whose active host made no looks | It now looks once a second, as the real one does. Its tests and their limits are unchanged. |
