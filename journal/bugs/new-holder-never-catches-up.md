# A seat's new holder never caught up

**Who found it.** A model that tested the operators' tools. The independent check had seen it once, as "a catch-up that stood still".

**How it showed.** An operator of two nodes was replaced by one with a single node, under load. The new node stood at about 950 of 1,024 shards until it was restarted.

**The cause.** The peers still took the old holder's node 1 for the home of some shards. A node with no known address is dialled at its operator's seeds, so that link ended at
the new node 0. It heard two of a peer's credit accounts as one, kept the larger total, and returned that. The peer dropped every answer that returned more than
it had spent on node 0. So no credit ever came back, and it served that node no more pages.

**The fix.** A node raises its own total to the one that is returned (`hearGrant` in `protocol/host/credit.go`). That forgives the work in flight once.

That left a wait of 3 s in four runs of ten. The new node had queued its questions for each operator's node 0 before it learnt the layouts, and each one that went to the wrong node held
a slot for a second. A question is now addressed when it is sent.

**What was dropped.** Clearing a seat's homes at its handover would mend only this way to such a link, and mail that was already queued would still arrive. Any node whose
address is not known yet is dialled at a seed. Naming the recipient in the hello would be exact, but needs a new version of the nodes' protocol.

**The test.** `TestPagesFlowToANodeThatAlsoGetsAnotherNodesMail`. Without the fix, 1 of its 20 pages is served.

**The cost.** None was seen. The fix acts at the peers, so they need this release.
