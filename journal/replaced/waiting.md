# Checks that changed with the catalog

[The catalog](../catalog.md) replaced the spilling of waiting notes to keys.

| check | what it pinned | what guards its promise now |
| --- | --- | --- |
| `mailbox.TestTheIndexFollowsTheNodesMemory` | An index that grows with `memory_mib` | Deleted with that rule. `TestAStartAndAReadCostNoMoreWithMoreWaiting` holds a read to a few pages at any depth. |
| `mailbox.TestAShardWithMoreRunsThanItsIndexCanNumber` | Spilling at 65,535 runs in a shard | That limit is gone. `TestADeepMailboxIsCountedAndDrainedWithoutWalkingIt` has the deep mailbox. |
| `mailbox.TestTheIndexKeepsToItsLimitWhateverTheAddresses`, `TestAnErasedShardLeavesNoBlocks` | The index's bytes; runs under keys | The same tests, with the index's room in runs, and with runs in sheets. |
| The break "a start indexes the runs that have spilled" | Saving how far a shard had spilled | "A start indexes the runs that are in sheets", and `TestTheRunsThatFormat3HadSpilledStayBesideSheets` |
| `node.TestFlippedBitIsRepaired`, in a table | It flipped a bit in a block's list of contents, which is no longer written. | It flips one in a chain's record, which a start also reads. |
| The known misses in `sim/swarm/known_test.go` | Exact figures, which any change of timing draws anew | Recorded again. The same three scenes miss, in 19 of their checks against 17 before. The worst p99 of `one-slow-node` rose from 229 to 725 ms. That looks like chance: of 27 other seeds, four were over 200 ms both before and after, and the worst took 419 and 400 ms. Seeds 5280 and 65720 recovered in time by chance: nothing was fixed. |
