# Status found a majority while lists in doubt stopped every write

**Found by** a model that tested [the fix for damaged lists](damaged-list-revives-a-token.md), which caused it. Three operators started, one with a damaged `revoked`.
They refused every write, as they must. But `status` and `node status` found a majority, the damaged node was ready, and no node said whom it needed.

**Cause.** The server declined by a rule of its own, which the node's stance left out. Only `/readyz` asked it, and about only one of its two refusals.

**Fix.** The server tells the protocol when it declines for lack of a majority of lists. The stance then counts on no other operator, though it still offers its own vote.
So `outlook` still decides alone, and clients of earlier releases judge rightly too. `node status` and the log name the operators that are in doubt, and those that are awaited.
A node that is only fetching lists which it can get, as in an ordinary start, keeps its stance.

**Test.** `TestStatusTellsOfListsInDoubt`.

**Cost.** A stance has no field for the reason, and a new one would change the protocol. So from outside, such a node looks cut off: `status` says that no three reach each other,
and adds a hint. The node's `operator_voting` metric is 0 for the others meanwhile.
`seat sign` and `node may-restart` now refuse in this state too.

**The same with no shards.** A node that only forwards judged by its siblings' stances, so it was ready while it refused every client. The tester added one beside
siblings of an earlier release, with two operators down. Now no node is ready until it has the lists. (`TestANodeWithNoShardsIsNotReadyWithoutTheLists`)
