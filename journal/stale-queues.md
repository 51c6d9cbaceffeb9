# Why writes stop when the majority comes to need a slow operator

**The problem.** After [staying apart](staying-apart.md), one run of `ailing-needed` saved 1,860 a second while operator 0 was cut off, with five seconds of none. The goal is 2,400. It is **still missed.**

**The runs** are that workload, ended at 23 s, on 24 cores of a machine that was otherwise crowded. A throwaway build counted each link's bytes by kind, and logged every peer's debt and lateness twice a second.
None had a violation, and none refused a note, though a whole run may.

## The stop is an old queue

A peer is left out once it is about 0.8 s late. At 27,000 notes a second, each healthy node has by then sent it 20 to 55 MB of cost, whatever its credit.

- **The slow disk took 12 s or more over that.** It was hardly of use during the cut.
- **The lossy link took 3.5 to 8.5 s,** and the cut comes after 3. Nothing was saved until it had drained, and what it carried meanwhile was long saved elsewhere.

The lossy operator learns of its gap only at the end of that queue, so it is not apart until then. Staying apart does not cause this stop.
Nor does it lengthen the wait when a third operator is killed while two catch up. In the simulator a note then takes 756 ms, and a transition 8 more, with the rule and without.

## Four faults that the trace showed

| found | rule |
| --- | --- |
| A node that had waited 1 s for a slow peer stopped counting its prompt one, which had nothing to answer. It then went by the credit of the slowest peer, or by none, and sent up to 12 MB of cost against a credit of 96 KB. | The peers of its latest writes count, however long ago those were. |
| Nodes began new lanes 23 times, mostly for a peer whose queue was too long to sign in time. Each time all open batches went out again, and a loop may do so only eight times a day. | They wait until that queue is under 3 s. The next run began 11. |
| The slow disk said once that it was level, and was then 2 s late. On that word the lossy operator, which was signing, was left apart, and got a new gap. **This came with staying apart.** | A peer that is 1 s late does not count for that. |
| Feeds are not charged to credit, and took 0.9 to 1.0 MB/s for the two slow operators. | A laggard that writes wait for gets none. They then took 0.3 to 0.4. |

## Results

Each figure is one run, from 11 to 22 s. **The spread is larger than any gain of those four rules.** It follows the length of the lossy link's queue at the cut.

| | saved a second | payments among them | seconds with none |
| --- | --- | --- | --- |
| Before | 1,175 and 1,604 | 49 and 401 | 0 and 3 |
| Before, and no node ever stays apart | 2,991 | 363 | 0 |
| All but the third rule | 1,911 | 181 | 1 |
| All four | 1,153 | 36 | 3 |
| And [a peer is left out sooner](stale-queues.patch) | 2,764 and 3,446 | 258 and 243 | 1 and 0 |

In the run with no staying apart, the link's queue had drained by 11.7 s. One run cannot show that the rule costs nothing later in the cut.

The patch applies to the commit that added this file. It leaves out a spare peer that owes twice its credit, and is 150 ms later than a majority with no queue. That about halved both queues, and both runs passed the goal.
It was not kept: a healthy node with one slow round might be left out at the peak, and that was not measured.

With all four rules, one run of `ailing-purchases` credited 164 a second, against a goal of 500. Each slow operator took 2.3 MB/s.
Transitions and their outputs were half of that or more, and pages of chains 14 to 23%.

## The link's bytes

The lossy operator took 3.1 to 4.9 MB/s from the two healthy ones. At 600 bytes a note that would be 5,000 to 8,000 a second. With all four rules it took 2.7 KB for each saved note:

| | KB/s |
| --- | --- |
| Wallets' notes | 1,031 |
| Transitions | 889 |
| Outputs | 283 |
| Feeds | 274 |
| Pages of chains, with the heads that votes need | 232, and up to 1,791 in other runs |
| Pages of lanes | 152 |
| The rest | 224 |

**Transitions cross the link, and hardly any commit:** those bytes would hold about 1,000 payments a second. Why was not traced.

## What is left

- Hold a peer's writes in the sender once they pass its credit, and drop them if it is left out. A healthy peer would lose nothing, and a slow one would have 0.3 s of its own work to drain.
  A shorter life in the outbox would do little, since a receiving socket may hold 32 MB.
- Trace a desk's large transition through a needed laggard.
- The benchmark's lossy link holds 6% of reads and writes for 200 ms, so larger reads would raise its rate. A real lossy link would gain nothing, so that was not tried.
