# A node that had lost its disk honoured revoked tokens

**Who found it.** A model that tested the operators' tools.

**How it showed.** With one operator down, another lost its disk. After `node ready`, two or three of five revoked tokens each had a note saved through it.

**The cause.** The lists went with the disk, and nothing held clients back until they were fetched again. That took seconds: an answer carries one list, and each pass waited 2 s for
the operator that was down. A node that had only been down during a revocation had the same gap.

**The fix.** After every start, a node fetches all the lists of each other operator, each at its own pace (`node/serve/learn.go`, `node/revoke/fetch.go`). It declines all but pings and `status` until it has
three operators' lists. Two are enough if it votes and no third is in touch, since its own disk has then lost nothing. So it needs no more operators than it does to vote.
`node ready` waits for this too.

**What was dropped.** Deciding by the start's verdict on the disk: a second restart forgets that verdict. Waiting until both sides' digests agree: a peer with a full disk cannot take
what it lacks, and would hold the node up for ever.

**What the first fix broke.** A model that tested it found that a node with no shards, started while two operators were down, said "no majority" until they returned. It never votes, so its own disk
never counted. The lists of a sibling that has learnt them count in its place (`TestANodeThatOnlyForwardsNeedsNoMoreThanAMajority`). A sibling of an earlier release does not answer that question.

**The test.** `TestANodeThatLostItsDiskServesNoRevokedToken`, which failed 5 times of 5 without the fix. Its first version restarted the peers too. They then offered their lists unasked, and it passed either way.

**The cost.** A starting node serves clients a round trip or a few later. A revocation that fewer than three
operators have saved can still be missed while those are down, and `token revoke` says how many have.
