# A disk that a recovery gave up brings back payments, and never catches up

**Fixed** by [a rule of the protocol](../given-up-copies.md). The first fix, which this entry describes, was taken back for [these reasons](#why-the-rule-was-taken-back). It is [a patch](given-up-disk.patch), which applies to 839c053e.

**Found by** a look into a node that stayed at "catching up" after it was given back a disk from before `node recover`.

**To repeat it,** on `dev up --desks 2 --tellers 0`:

1. Deposit 500 at desk 0, receive it, and pay desk 1 one dollar.
2. Kill operators 3 and 4. Pay eight more dollars, one at a time.
3. Kill 0, 1 and 2. Copy the data folder of 0, and delete all three. Start all five.
4. Run `node recover` on all five, and `reconcile` for both desks. Desk 1 receives. The balances are 499 and 1, which is right.
5. Stop 0, put the copy back, and start it. Pay one more dollar, and have desk 1 receive.

**How it showed.**

- Desk 1 received nine payments. The balances were 498 and 10, so **8 dollars had been made.** `audit` passed. The balances were read in one run, and the mailbox had the extra notes in four more.
- Operator 0 stayed at 1023 of 1024 shards, for the 12 to 25 s that four runs waited. Neither its log nor `node status` said why. The other four served. With an empty folder it voted within 2 s.

**Control.** A disk from before the recovery that held nothing which was lost voted within 3 s, with and without a reboot.

**Cause,** from the design and not from a trace. Peers fetch the runs that they lack from any holder, so the lost notes spread again. The payer had reconciled while they were gone, so it has no debit for them.
Its chain has also gone on from an earlier transition. The old disk has committed other transitions at those numbers, so the peers' pages never join on, and that shard never becomes current.
To stay out of that shard is safe, but no rule chose it.

**What a trace showed.** The old disk starts as bad, and the first envelope of a peer gives it the [recovery mark](../recovery-mark.md), which it saves. A later one shows that its operator's epoch has leapt, from 1 to 513.
From then on it is an ordinary restored backup: it claims above that epoch, and keeps all that it holds. The tags in the names of a store's logs do not help, since they only notice two histories mixed in one folder.

**The first fix,** in `internal/node/loop/givenup.go`, changes nothing in the protocol. A node suspects its disk when a peer has a higher mark than the disk had at the start, and a replica that it held then is superseded.
It then sends only empty envelopes. Once three other operators vote in all its shards, it moves every loop's store to `given-up-…`, which nothing deletes, and starts empty.
It stops looking once a voter confirms the epoch of one of its current replicas, or its administrator agrees to a merge. `TestADiskThatARecoveryGaveUpBringsBackNoPayment` guards it.

| Option | Why not |
| --- | --- |
| The mark alone | An operator that was down for `mark-recovery` lacks it too, and so may one that crashed during a merge. |
| The write counter | A swap of disks mostly needs a reboot, which loses the counter. |
| Setting the store aside at once | A recovery may be waiting for this very node, whose sibling has outranked it while other shards have raised the mark. It may have the only copy. |
| Asking the peers who outranked it | A peer that has restarted does not know. |
| Counting only a mark that is dated before the start | Built first, and it missed the disk in one of two runs. Each shard's merge raises the mark by at least 1 ms, so it was 1.2 s ahead of the clock in the other. |

**What it costs.** A harmless backup from before a recovery is set aside too. So may be the disk of a node that was down for a mark while its siblings took its shards. Both then catch up in full.

**Gaps,** from reading the code.

- The suspicion is not saved, and the mark is. So a restart between the peers' first envelope and the move hides the disk. That took 14 ms with the others up, but it lasts for as long as fewer than three vote.
- An image of a whole machine, with its write counter, starts as current. It can send before it hears a peer, and a peer that is as old can confirm it.
- One loop's old folder among current ones is not noticed, since the node goes by the highest of its loops' marks.
- A disk whose epochs no peer recorded may be ahead of its successor's, and so not be superseded.

A whole fix belongs in the protocol: a replica would keep the mark at which it last voted, and be erased if it is superseded and that mark is behind.

**Not tried.** Whether a close notices the money, and whether `node mark-recovery` and a second `reconcile` with the payee's rows take it back. No test covers the wait for three voters.

## Why the rule was taken back

An independent test ran it on real processes. It ended the bug's steps, and waited rightly for a third voter. But it can do harm with no forbidden step:

- **Seen once in 11 returns.** A healthy node was down for a mark, while a sibling took some of its shards. It came back as two operators froze, fell silent for 3 s, and set a current store aside. No note was lost.
- **By reading, it can stop writes.** One outranked shard silences all, and the node then waits for three other voters where it could be the third.
- **By reading, it could lose a write.** A silent node still counts as a voter for its peers, so three such nodes could each count the others.

The next try should judge each shard by itself, save its suspicion, and be a rule of the protocol that runs in the simulator.
