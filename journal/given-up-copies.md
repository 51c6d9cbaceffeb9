# Copies that a recovery gave up

**Problem.** [A disk that a recovery did not merge](bugs/given-up-disk-brings-back-payments.md) brought back notes without their debits. The first fix watched a whole node from outside the protocol.
It set a healthy store aside once in 11 returns, and by reading it could stop writes and lose one.

**Chosen.** Each replica keeps two marks, and judges itself. [The protocol](../docs/internals/protocol.md#copies-that-a-recovery-gave-up) has the rule.

## Why it does no harm

- **Only a bad replica is ever suspect.** That one has no vote, and already counts as a lost disk. So its silence takes no voter away, and its erasure uses up no loss that the promises allow.
- **It is judged by the answers that its first leap needs anyway.** A peer that needs its last page needs all five to answer, and then the suspect has its answers too.
- **It is erased only if a catch-up can do without it:** three others vote, or another disk of its own operator has compared with a majority since the later mark. A shard whose own recovery still waits has had no majority, so there the disk is merged.

## Options

| Option | Why not |
| --- | --- |
| One mark, the node's | A healthy replica that was down lacks it too. And other shards' merges raise it while this shard still needs the old disk. |
| One mark for each replica, raised when its node hears of a recovery | An image of a whole machine starts as current, and would take the mark before it is outranked. |
| One mark, raised only by voting | A replica halfway through its first catch-up has never voted, so each restart would erase its progress. Hence `Admitted`. It cannot stand for `Voted` either: a half-filled copy proves nothing about what may be erased. |
| A count of merges for each shard, in every message | `mark-recovery` merges nothing, and it follows the likelier disaster, in which restored disks pass for a power cut. |
| Epochs that leap by the clock, so that a successor always outranks | One clock far ahead would use up a shard's epochs for good. |
| Moving the store aside | That is for all shards at once, which was the first fix's fault. No command can read the lost writes, and all five agreed to give them up. |

## The first fix's gaps

| Gap | Now |
| --- | --- |
| A restart hid the disk. | The suspicion and both marks are in the replica's record. |
| An image starts as current. | Peers ignore its old epoch. It takes no mark before a majority has answered, and any of those outranks it. |
| One loop's old folder | Each shard is judged by itself. |
| Its epoch is above its successor's. | Peers save the mark that each operator has voted under, take no page from an earlier copy, and tell it so before it can vote. |
| Stores of earlier releases | Their marks read as 0, and a bad replica as suspect. A sound one votes at once, and has the mark after its first comparison. A backup from before the upgrade is erased and not reused, if the network was ever recovered. |

Three ways in were new. A shard could move onto the old copy, and be current with no catch-up. A second recovery could merge it, or gather it from a sibling. And a peer that had missed the mark could read it while it waited.

## A wrong first rule

With fewer than three voters, a copy was at first given up once *any* operator had voted under a later mark. That one holds all that the recovery kept, but not what was saved afterwards.
A node that was down for a mark saves writes as soon as it is back, and compares a moment later. It was killed in that moment, the two other disks with those writes were wiped, and a sibling claimed its shards during `node recover`.
The merge then left its disk out, and lost 3 and 4 of 10 saved notes in two runs on separate processes. With no mark it lost none. A full disk, which never compares, makes the moment last.

Only the operator's own vote shows that another disk has taken the copy's place. `TestARecoveryMergesAVoterThatHadYetToFollowTheMark` guards that.

## A disk that starts as current

If all who knew a disk's last epochs were restored, it outranks its successor. With its write counter it then started as current, and asked nobody. Its peers refused its feed, but fetched its lanes and chains.
Its own comparison then admitted it for good.

**Chosen.** A voter that is from before the mark on a peer's first envelope asks that peer for a `Record`. Until the answer, it ignores that peer's mail in the shard, and does not count it towards admitting a write.

- **Whoever asks for data brings the mark,** in the same envelope. So no peer that knows better is ever served.
- **Each peer counts by itself.** A healthy replica needs no peer that it did not need anyway, and the answer can only disown a copy whose operator has voted on another disk.
- **Nothing is stored.** A restart meets its peers anew. A node that has met its peers before the mark rises asks nothing, and nor does any before the first recovery.

| Option | Why not |
| --- | --- |
| The admitted mark in every vote and append | It costs every message for good. |
| Peers drop envelopes with an old mark | The disk saves the new mark from the first envelope that it gets. |
| Asking only when it follows the mark | Peers have fetched its lanes by then. |
| Peers tell each new epoch unasked | One lost message lets the disk in. |
| Withholding the vote, as after a reboot with a durable counter | A healthy third voter would wait 2 s, and raise a false alarm. |
| Asking a majority | A voter that reaches only one peer counts today, and would no longer. |

Ignoring mail was not enough at first. A lost transition can have an output that waits, and the disk delivered that unasked: outputs are admitted on mere signs of life. Those now count only from a peer that has judged it.
By reading, one race is left. A heartbeat is such a sign, so an output that is retried between a peer's first heartbeat and its first envelope can still leave.

On separate processes all five were restored, and one old machine came back with three lost payments of 1. Of 500, the desks then had 503 in three runs without the rule, and 500 in three with it.
A healthy node that had missed a mark, and was the third voter, served a read 0.14 to 0.33 s after its start, against 0.26 to 0.43 s, in four starts each on a crowded machine.
It was ready after 0.6 to 1.5 s, against 0.8 to 1.1 s.

## What is left

[A later rule](left-out-copies.md) closes most of this.

A given-up disk passes if no peer recalls that its operator has voted under the mark on another disk. There are three ways in. For two, some history looks the same to every node as one in which the disk must be kept.
That rules out a rule that is always right. It does not say that no single history could be told.

**Fewer than three others vote.** A write is on operators 0, 1 and 2 alone, and 0's disk is D. All three start empty, all five agree to a merge, and another shard's merge raises the mark.
Operators 3 and 4 send their last pages of this shard, and are then cut off.

- In one history the pages are lost, and so are the three new disks.
- In the other they arrive. The three vote without the write, its payer reconciles, and only then are the three lost.

Now D is put back, beside two empty disks. All five disks are the same in both. In the first, D has the only copy of a saved write, and the runbook promises to merge it. In the second it was given up.
Saved notes come first. Such a merge needs all five to answer, and by reading it is not silent: it raises the mark again, or the nodes report disks that may be old.

**Its successor only claimed.** D has a payment's note, whose payer's shard is on other nodes. An empty disk takes D's place, and answers for it while 1 and 2 resume from reboots. It dies before it has leapt, and the recovery is marked.

- In one history the note's `Append` never left D, 1 and 2 only lost power, and the mark was a precaution.
- In the other, 1 and 2 had the note and were restored to just before it, and the payer's transition was lost too.

The disks that hold this shard are the same in both, and in the first D is healthy. A mere claim leaves it unproven and not suspect, so it keeps the note. The simulator showed the second, with three others voting.

**Its successor voted, but not under the mark,** and has a lower epoch, since all who knew the disk's were restored. This was said to look like a healthy disk that was down, which is wrong.
The peers know an epoch that the disk never had. But they keep only the highest, and a replica keeps only its last. To tell, each would have to keep the line of epochs that it comes from, through moves and catch-ups,
and a mistake would erase a healthy disk. That was not built.

### What the commands and the money can do

`mark-recovery` needs only a majority, and the missing fact is the absent operator's: which of its disks it went on with. No command that the others run can write that down. The operator itself does so by voting once after the mark.
To make the command wait for all five would leave payers paying twice while one is down.

The payee cannot refuse the note. It is signed and was once committed, and a note from before a recovery is most often a good one.

**A close exposes it, and a second recovery takes it back.** The third way was run once on separate processes, with two desks. They held 490 and 13 of 500, and the old disk's node stayed at 1023 of 1024 shards.
That node was emptied. `close` then exited with 1, and named the two desks as disagreeing on how often one had paid the other. Its total was still 500, so `--expect` alone shows nothing.
After another `mark-recovery`, `reconcile` alone found nothing, and with the payee's rows it rebooked the three. The desks held 487 and 13, and the next close passed. Payments to wallets were not tried.

## Cost

Two bytes on each page of a feed and one on each `Record`, until the first recovery. After a mark each voter compares once with a majority, which reads only the feeds' ends.

## Tests

Thirteen scenarios are in `traps/givenup_test.go`, with fifteen breaks. The oracle fails any node that stores a given-up note anew. One seed in seven marks recoveries at random, among all the other faults, and must lose nothing and go on as ever.
With marks in all of 2,500 seeds, 195 were seen to erase a copy, and none failed but a load that was already known to.

On separate processes, the bug's steps were run with the old disk written by c3bb6bc6 and the recovery by this program, with one loop and with three. The balances were 498 and 2 of 500, and the node voted within 2 s of its start.
