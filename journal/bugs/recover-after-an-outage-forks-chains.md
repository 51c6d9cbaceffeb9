# `node recover` left out copies, and forked chains

**Who found it.** A model that checked clients' histories under network faults, and one that tested operators with several nodes.

**How it showed.** After a long outage, or a power cut during moves, empty nodes had claimed their siblings' shards at three operators. The logs sent the
administrators to `node recover`. The shards then voted without acknowledged notes and transitions, although no disk was lost. Up to 25 of 40 wallets
spent the same money twice.

**The cause.** A merge read one replica of each operator: the one with the newest epoch, since only that one may speak to other operators. That was the
empty claimant. The outranked replica with the data was never read, and was erased once the claimant voted. The automatic merge after a power cut had the same
hole. There, two needless claims and one old disk were enough.

**The fix.** (`protocol/catchup/gather.go`, `copies.go`, `enough.go`)

- A replica that is not current reads its siblings' copies before it serves its last page or counts itself. Half-copied targets serve theirs too.
- Under consent every replica does so, and waits for every node of its operator. `node recover`, `node status` and the log name the missing one.
- The consent travels on the last page of the feed, so it covers exactly the data that was read.
- A node with a `damaged-…` folder does not consent, and names the folder.
- `node recover` waits for a node that is still starting. It had exited, and left the other four waiting, which hung the runbook's drill on a crowded machine.
- A wiped node has no list of siblings. So each replica saves which node it last saw vote for each other operator, and tells any other that turns up. [That was not enough](recover-misses-a-node-that-no-peer-saw-vote.md).

**The tests.** `sim/traps/gather_test.go` forces each state, and `sim/breaks/gather_test.go` shows that each test fails with its rule taken out.
`TestRecoveryMergesEveryNodesCopyAndNamesWhatItCannotRead` in `node` does it with real stores.

**What was tried, and dropped.**

- Keeping the consent in `Record`, with a second claim after the gathering to void earlier pages. A peer remembered the consent past its sender's epoch, so a
  later empty claimant would have inherited it. `Record`'s flag is always false instead, which also keeps a node of an earlier release from merging by itself.
- Having peers name every node that they ever met. That would wait for retired nodes, so it is only done where no voter is saved, as in a store of an earlier release.
- Waiting for absent siblings in the automatic merge too. One dead machine would then stop a cold start for good, although the promises allow two lost disks.

**The cost.** A recovery needs every node, and this release on all of them. After a power cut of three or more operators, a dead node delays its operator's
shards by 3 s. A replica stores one more small key for each operator that has several nodes. A damaged store is named and kept, but what is still readable in it is not merged.
