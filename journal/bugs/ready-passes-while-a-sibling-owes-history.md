# `node ready` passed while a sibling owed the lost disk's history

**Found by** two models, which tested the core and the operator's tools. Five operators replaced a disk in turn, each waited for `node ready`, and a chain's history was gone.
`may-restart` also counted failing archives as copies, `seat sign` gave up a third disk, and `checkup` called a network with no majority fit.

**Cause.** Each tool had its own idea of who holds a copy. `node ready` asked one node, though a sibling had taken its shards and their debt.

**Fix.** `outlook.CopyOf` and `Scarce` judge that for all tools, over all of an operator's nodes. [The design](../whole-copies.md) has the options.
A source keeps its copy of a shard until the heir has checked its archive, and a damaged store stays until nothing is owed, if there is room.

**Tests.** `TestNoNodeIsReadyWhileItsSiblingMayLackHistory`, `TestNoToolCountsAFailingArchiveAsACopy`, `TestCheckupFindsThatThereIsNoMajority` and `TestASourceKeepsItsCopyWhileItsHeirsArchiveFails`.

**Cost.** `node ready` fails at every node of an operator while one is down or copies history, even in a planned move.
