# A hung node that woke after it was replaced spoiled its replacement

**Found by** a model that tested what surrounds the program. The same `node.toml` ran on a new machine, and then the old one went on. Both turned bad, and half the shards refused writes.

**Cause.** The table named both as the holder, so each claimed the shards back. The old one's greeting also took the peers' mail, for good.

**Fix.** A node that has voted claims back only through [the gate](long-outage-wedges-the-network.md). If gossip shows a twin, and the table a later life under its own number, it exits and names the twin.
When a connection ends, the mail goes back to a machine that is still connected under that name.

**What failed.** That left out an operator's only node, which has no gossip, and a twin that gossip never admitted. Once a node has served, it exits with 2 on a later life that no sibling accounts for. A restart would claim the shards back.

**What that still missed.** On real processes, both machines went on saying that they voted, in two ways:

- The replacement had another address, and the hung node woke with its connections open. It greeted nobody, so all its mail went to the replacement. Now two machines that are connected under one name take turns at the mail, every 5 s. A turn begins with the newest epochs, since an idle node otherwise heard none.
- It remembered a sibling that was dead or had just retired, and put the later life down to that one. Now [its peers tell it](node-takes-itself-for-replaced.md) which number has the shard.

At first every such machine got its turns. A model that tested that blocked the old one's port: it never heard, and kept its replacement from the mail half of the time. So a machine gets a turn only
if its address answers (`TestATwinThatCannotBeReachedGetsNoTurnAtTheMail`). One that cannot be reached goes on running, and can complete no majority.

**Tests.** `TestAHungNodeThatWakesFindsItsReplacementAtAnyAddress`, `TestAnOnlyNodeEndsOnceAnotherMachineHasReplacedIt`, `TestAWokenTwinLeavesItsReplacementAlone` and `TestMailReturnsToTheTwinThatStaysConnected`.

**Cost.** Until the old node has noticed, which takes up to 10 s, its peers may send it the replacement's mail.
