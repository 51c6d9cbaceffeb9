# A wiped node did not vote for 70 s

**Found by** `TestThePromisesHoldThroughEveryLocalFault`, once, at 70720c11. **It is open, and its cause is unknown.**

**How it showed.** Operators 1 and 2 were wiped. Operator 1 answered, but did not vote in every shard until about 2 s after the load had ended. No promise was broken. The nodes' logs went with the test's folder.

**What was tried,** on that commit with a build that names what a stuck shard lacks:

| try | result |
| --- | --- |
| The same faults in the same order, about 45 times, on four cores shared by one to three networks | Always voted. |
| About 75 wipes of two operators in a row | Voted within 8 s. |
| No base ever given, so that all history came from archives. Seven failures of a base, 10 s apart, would have fitted the 70 s. | Voted in all seven wipes. |
| Small blocks, few pinned transitions and late mending, to make islands common | Voted in all ten wipes, though islands stayed rare. |

A grace of 60 s after 10 s of waiting for siblings also makes 70 s, but an operator's only node has neither.
One way for a base to fail again and again [has since been fixed](a-fast-clock-makes-islands-need-an-archive.md). Nothing shows that it was this one.

The test now prints each node's latest warnings when it fails.

**A second try,** in scratch builds of the simulator, found nothing either. One ran ten minutes of seeds whose clients went on until every node voted.
Another wiped two operators at once under steady load, for 70 s of seeds.

- [A retired node that is listed again](a-retired-node-is-listed-again.md) looks alike. But that needs an operator with several nodes, and does not end with the load.
- A status says "voting" only if the node is also level (`Core.Voting`). So this node may have voted all along, and lagged.
