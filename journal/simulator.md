# The simulator, and what it found

## The problem

The failures that matter here need several faults in a narrow order: a vote in flight, a wiped disk, a catch-up
from the wrong three peers. Real processes try a few such orders a minute, and cannot replay one.

## Choices

**Check state, not only replies.** A lost note shows in replies only if a fetch then happens to use the wrong
majority. So the oracle reads each durable disk, and fails as soon as too many operators vote without something that
was promised. It knows which replica speaks for an operator from the disks alone: the highest epoch that was ever current.

**Hold reads to the node's moments.** A read begins when it reaches the node, and a write is acknowledged when the
reply leaves. That is the tightest window that any client could see, and needs no search for an order.

**Many small runs.** At first desks wrote and paid again on every commit. A seed had about 260 commits, and cost
175 ms of CPU. The profile was flat, so there was nothing to tune. With the load paced by a timer a seed has about 28
commits, and costs 35 to 47 ms on a busy machine. The large cases (pages of repair, long feeds, deep pipelines, full recipients) each
get one seed in 250 instead.

**Two kinds of placement.** A scripted operator moves shards every few milliseconds, replaces live nodes and lies
about homes, which tests the protocol. The real planner thinks in seconds, and has its own seeds. Five of the
findings below needed the planner, and the scripted operator would never have shown them.

## Findings

| found by | what went wrong | fix |
| --- | --- | --- |
| reading, then a scenario | **A fetch missed an acknowledged note.** An heir claimed a fresh epoch that no peer recorded, so the heir of a replaced node could outrank the replacement. No random run had reached it. | The source freezes for a ticket and leaves the very next epoch. A trusted disk waits for a majority to record its epoch (`58cdefd`). |
| 1 seed in 25,000 | **A fetch skipped notes.** Its shard moved away and back between two pages, and the cursor still fitted the session. | A cursor names the replica's epoch too. |
| the first 300 seeds | A late copy of a consumed note stayed on disk if its chain was not loaded, or a restart cut off the sweep. | An arrival checks the chain's record, and a due sweep is indexed on disk. This costs one read for each run that reaches an idle mailbox. |
| the first 300 seeds | A replaced node never learnt that it was outranked, since its messages were dropped in silence. | Any outdated message gets the newer epochs back. |
| 1 in 3,000 | A claim from a lost disk stayed in the planner's table, above the epoch that the node then caught up in. The shard never moved again. | The table outranks its own node too. |
| 5 in 28,000 | **A shard was stranded.** The planner abandoned a move after the source had frozen. | A target with a ticket finishes, and a frozen source waits for it. |
| 25 in 100,000 | **The same.** An heir that lost power was never announced, and was then erased. | An heir is announced whatever its kind. |
| 3 in 100,000 | **The same.** A peer's late word that a disk was old undid a catch-up that had finished. | Such a catch-up stands. |
| 1 in 100,000 | **The same.** A frozen source took its shard back from a slow heir after 10 s, as a bad replica, while two other operators lost disks. | The heir gets the grace of a silent holder. |
| the next run | **The same.** A target with an old table inherited nothing, and then outranked the healthy heir with a catch-up. | It claims nothing, and waits for the planner. |

## Fixes that were rejected

A frozen source has a whole disk, so letting it return as unproven instead of bad would end the strandings in one
line. It is unsafe. If three heirs sign for a note and then merely stay down, the three sources and the other two
operators would compare notes and go on without it.

An outranked replica could likewise count as unproven. That would have ended one more stranding: a claim made on
a disk that was then lost arrives late, outranks the finished catch-up, and so makes a third replica bad (1 seed in
8,000). But a replica cannot tell that claim from a real successor's. A catch-up now [leaps past such claims](catch-up.md#late-messages-from-a-lost-disk) instead.

## A later run of 100,000

Two seeds stranded a shard on a later tree, and both were real.

- **24256.** A move's target rebooted after it drew its ticket, which caps what the ticket can inherit. It then froze a
  healthy source with that ticket, and got an unproven replica. It now draws a new one while the source is not frozen.
- **93805.** A node died between an fsync and telling the write counter, restarted, and answered from that round without
  writing again. A rollback of that one round then passed for current, and only a peer's memory caught it. That could
  have lost a vote. A start that finds the disk ahead of the counter now updates the counter before it speaks.

## With the real client, reboots and handovers

100,000 seeds take about a minute on twenty 8-core machines. Three sweeps were needed, and each fault now has a scripted test.

| commit | failed | what went wrong | fix |
| --- | --- | --- | --- |
| `c4420e5` | 8 | A seat's new holder that held nothing had no mail to send, so no peer learnt its key. | It probes each peer until it hears from it (`0ea4f77`). |
| | | A retry waited for outputs that had already been delivered. | It asks whether they were (`2c41581`). |
| `c93dff8` | 2 | **A desk froze with a majority up.** One attempt was never answered. A writer stops sending while it hears an attempt out, in the hope of refusing cleanly, and callers who asked again in turn kept it listening for ever. | An attempt is heard out once, and is then in doubt. |
| | | **A node erased its operator's only good replica.** It lost power just after a shard had moved to it. At its first step the new epoch was not yet saved, so not announced, and the older table said that the source still held the shard. | A replica with news for the table is not a leftover. |
| `84f4629` | 0 | | |

The first guess for the last one was to keep any replica whose epoch is above the table's. That would keep every restarted leftover for good,
since a restart claims a new epoch.

The frozen desk took five tries to script. A paused operator does not show it, because its connection is closed. It needs a node that answers
pings while its sibling is silent, and callers whose waits overlap with no gap.

## Closing the loop

**The problem.** Slow disks, lossy links and restarts collapsed real networks, and no simulation could show why. The seeds ran
the real clients, but work was free there. The scenarios of overload had costs, but scripted clients that never retried,
and an imitation of the node's turn with no call window and no spacing.

**One turn for both.** The turn, the inbox and the code that drives the admission queue moved to `node/turn`, behind an interface
with a clock and a way to save a round. A real turn reads its clock between inputs. The simulator runs the first half of a turn at
one moment, on a clock that runs ahead by what each input costs, and the second half when the world has caught up. A goroutine for
each node would have needed no halves, but a seed must replay exactly.

Seeds without costs keep their random timings. The real turn is one schedule of the many that `protocol` allows, and the next
tuning of it should not need new proofs. So only one fault seed in eight runs it.

**Fewer, larger notes.** A simulated note costs about half a millisecond, so 40,000 a second are out of reach. The scenes offer 300 to
1,500 a second, mostly of 8 KiB, since the flow between nodes counts bytes. The random loads shrink the machines instead, to 100 or 200
notes a second. A request's price is raised to what it costs such a CPU, or the call window would hold seconds of work.

A load takes about 1.1 s of CPU, and one seed in forty draws one. 1,000 seeds took 106 s of CPU against 64 s before, of which the
loads were 28 s. The rest is the real turn and other changes of the same day, which were not told apart.

**What the scenes showed.** The first column is the echo window and the halving clients, with the real turn. Each figure is one run.

| scene | before credits and grants | with both, at `be91a08` |
| --- | --- | --- |
| `disk-bound` | 64 notes a second at worst, of 512; 2.4 bytes written for each saved | Meets its goal; 1.4 bytes |
| `two-ailing` | p99 of 0.8 to 2 s throughout | 412 ms at worst. Earlier runs missed only in the second when the loss begins. |
| `ailing-needed` | Meets its goal, with a p99 of 3 s | Meets it |
| `ailing-majority` | 9 notes a second, of 128 | 14 |
| `one-slow-node` | p99 of 176 ms against 16 | 64 ms |
| `crowded-sockets` | 4 sockets to a wallet, before they were bounded | 3 |
| `restart-in-turn` | Meets its goal | Meets it |

`restart-in-turn` never showed the real failure. Notes of 32 KiB, rounds of 15 ms and a CPU at two thirds were each tried on the old
catch-up, which was level within 2 s every time. The real failure may need tens of thousands of small runs a second. `one-slow-node`
showed nothing at first either, with a sync counted as 3 operations and four desks. It did with 9, as a capped disk measures, and twelve.

**Findings.**

| found by | what went wrong | fix |
| --- | --- | --- |
| An old scenario, once it ran the real turn | The imitation asked "busy?" before each call. Real workers read a flag from the last turn, and then admitted a whole batch: 1.5 MB on a link of 0.9 MB/s. Receipts took 1.6 s. | A batch takes only the bytes that the credit has left (`Core.Headroom`). On the echo window that gave 1.2 s, and with credits 0.5 s. |
| Seeds 1000 and 2120 | A desk behind a slow link timed out, changed operators and sent its pipeline again, for over 10 s after the burst. 12 to 18 bytes were written for each saved. | A writer's window counts bytes. That did not help a writer whose node only forwards, so it also follows what has lately committed (`18e7421`). |
| Seed 3840 | **A desk froze for good, with all nodes up.** Each new term sent the whole tail again, to replicas that held it. That took 7 s, and the writer left after 3. | A large tail is left for those who lack it to fetch (`40061c9`). That alone ends the freeze, and so does the writer's window, which keeps the tail small. With that window it changes none of these three seeds. |
| Seeds 640 and 2400 | A transition that takes a node over a second is never committed: its call expires during its own turn. | None. It took a CPU a hundred times slower than any real one, so loads now bound a transition to 150 ms of CPU. |

My first guess for the first was that polls no longer gave way, since the real turn tells a node when it has time to spare. Turning
that off changed nothing.

**Still open, at `c763425`.** Of 250 loads none breaks a promise or fails to finish, and 5 need over 10 s to recover. Before the last two fixes 15 failed.
[laggards.md](laggards.md) has the causes. Recovery now fails a seed too, and the bound of 150 ms is gone.

| seeds | what they show |
| --- | --- |
| 3840, 6920, 8680 | One desk pays nine notes in ten, on a slow link or CPU. Its backlog drains at a third of the machines' rate, with many changes of term. |
| 8800 | Two nodes an operator, short of CPU: nothing is saved for 4 s. Most likely because a node forwards to its sibling whatever that one's backlog. The simulator charges a declined call in full, and steers no client, which both make this worse. |
| 9640 | Not looked into. |

**The breaks.** Of 212, five had lost their point. Two that let a node count its own vote early now tripped another rule first, and got a narrower
patch. One shows as a deleted note, since sweeps come sooner. Lanes store no second copy of a note, which hid a stand-in's, so its scenario
watches the mail. And an asker's own window hid pages that need no credit (272 runs, against 163 with credit), so that limit fell from 500 to 200.

## Two failures in seeds 10,001 to 100,000

Neither breaks a rule of safety. Both are expected to fail in `swarm/known_test.go`.

**56360 is the known slow recovery from an overload.** A note costs 5 ms of CPU, and a burst offers 800 a second for 5 s. The network saves about 160 a second, during the burst and after it.
So the backlog drains steadily, but 10 s after the burst a note still takes 1.1 s, against 54 ms before.

**90350 is new: a node fences a sibling that it has forgotten.** There are three operators. Nodes 2.0 and 2.2 never meet in gossip before a power cut of all, in which both lose their placement files.
That file was all that told 2.2's planner of 2.0. It asks the one sibling that it knows, hears that shard 0 is free, and claims it with an empty replica at 11.0 s.
The sound replica on 2.0 claims it back, as it should. But gossip is still cut, so 2.2 claims again each time, and at 20.0 s the sound one has used its four contests and turns bad.
Operator 0 has really lost its disk. With two of three bad, the rules wait for `node recover`, though 2.0 still has its data.

The protocol on 2.2 did know of 2.0, and read its feed from 15.1 s on. So the likely fix is for the planner to count every sibling that the protocol has met.
It was not made, since it changes whom nodes ask, and so would draw other seeds anew. With five operators the stall needs two lost disks besides.
