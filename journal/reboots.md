# Reboots

## The problem

The write counter was in `/dev/shm`, so a reboot left a disk unproven, and it needed three current peers or all five. With one operator down, two clean
reboots at once froze all writes. So did two down and one reboot. The only way out was `--disk-is-current`, which can lose notes.

A stopped machine and an image of it are the same bytes. So whatever lets the first vote must be known to somebody else when the second comes.
The designs below were argued, and only the chosen one was built. The simulator checks it.

| option | verdict |
| --- | --- |
| A mark on the disk | An image has it too. The break "a mark alone proves a disk" shows it. |
| The live majority records who is out, and a reboot merges from all of that view | It would cover power cuts too. But readmitting an operator needs three of the view: with A, B and C in it, B, C and D could not carry on. |
| The mark names the peers that were up, and is spent at all of them | The first plan. See below. |
| **The mark names referees, and is spent at a quorum whose own word is checked** | Chosen. |

## What was wrong with "all the peers that were up"

| hole | answer |
| --- | --- |
| All five reboot and one stays down: everyone waits for it. | With three or four up, any three are a quorum. |
| The last to stop name one peer, or none. Restore that one too, and nobody knows. | They name the two that they last heard from. |
| A catch-up is recorded by three of four, so by only one of two referees. If that one is restored too, both say yes. | A referee counts only if it is current, or marked with a quorum of its own. Each answer lists who has answered its sender, and the asker works out the largest such group. |
| A restart whose counter matches votes at once, and leaves the image's mark unspent. | Every start spends it. |
| A second first disk stops before any peer has met it, reboots, and is no longer known by its id. | A mark names only peers that have answered this process. |
| Two machines boot from one image, and pass each stage in turn. An epoch keeps only the maximum, so neither sees the other. | A peer keeps the first spender of a mark, and answers for no other. |

Spending is a leap of the epoch, and no record of its own, because catch-ups already carry epochs to a peer that has lost its disk. The leap is 192, not
256. With equal leaps a returning node could overtake the sibling that had replaced it, and vote without that one's notes.

The first version also had a spending replica count only referees that had begun to spend. No scenario could show the need. The whole group has recorded
the epoch, so a member that is put back hears it again from its own referees. The rule went.

## What it costs

After five stop in turn, not every three can resume, even with their counters. Before, any three could, if nothing had rebooted. This cannot be avoided.
If A, B and C may come back from a reboot by themselves, then A must not vote with D and E alone, or B and C could not tell A from its image.
A stop cannot know whether a reboot will follow. A node whose counter matches needs the least that is safe: two current peers, with one in every quorum.

For the same reason, the last three are all needed. [A stop of all five at once](#when-all-five-stop-together) is different.

A stop takes 0.3 s longer, so that nodes which are told at once see each other. It takes 1 s if fewer than two peers answer.

Real processes with 1,024 shards, from the first start to a saved note. One run each of `go test ./e2e -run WritesResume -v`, on a busy machine:

| case | seconds |
| --- | ---: |
| one down, two reboot at once | 0.21 |
| two down, one reboots | 0.20 |
| one down, the other four reboot at once | 0.74 |
| two down, the other three reboot in turn | 0.99 |
| all five stop at once, and four return, which now needs one to stop first | 1.01 |

Under 5,000 notes/s, one run took the first three cases in a row. The nodes were ready 0.3, 0.8 and 1.4 s after their starts, and the longest stall was 1.9 s.
All 120,000 notes were saved, and the checker found no violation.

## When all five stop together

With marks, three operators that had only restarted their programs waited for a fourth. In the first release they resumed, and users expect that.

**Not everything can be had.** Take these two histories, after all five have stopped:

1. A, B and C start without a reboot, and save a note. C goes down. A and B are put back to images of the stop. D and E start.
2. All five reboot, and C stays down.

A, B, D and E have the same disks in both, and hear the same. In the first they must not vote, and only two operators have lost data, which the promises allow.
So if any three may resume unrebooted, then no four may resume rebooted. In general, a set that resumes by its counters must share three operators with any
set that may resume after a reboot. The stop has to choose, and cannot know which will follow.

| option | verdict |
| --- | --- |
| Keep the marks: any four, rebooted or not | This was `b39d9fb`. |
| Keep the marks, and let three proven disks spend them at each other | It gives both, and loses the note above. It is a break, which the oracle catches as "old image votes". |
| Marks expire, and three proven disks may resume after that | Safety would rest on clocks, and a restart would wait longer than a reboot takes. |
| A witness file beside the data folder | An image of the whole machine has it too. |
| Write the marks from a hook at the machine's shutdown | It gives both where there is such a hook, and nothing in a container. Not built. |
| **Leave no mark if all the peers are stopping too** | Chosen. |

**Why it is safe.** A stop without a mark leaves what a crash leaves, and each rule already holds for crashes. A disk with its counter is no image, and votes.
One without is unproven, and needs three current peers or all five. Images of earlier stops hold marks that were spent before this one. The peers' word only
decides whether a mark is left, so word that is lost or wrong costs time alone. If some leave marks and others do not, all five always suffice.

**What it costs.** After all five reboot at once, all five are needed, or `--disk-is-current`. Stopping one first keeps the marks, and then any four suffice.
Stops in turn are as before. There the first to stop cannot know that the rest will, and "any three" would end the return of one rebooted operator while two are down.

## A durable counter

It is a 16-byte file, written and synced with `fdatasync` after the round's own sync and before its mail.

Syncing both at once would hide the cost. But a power cut could then leave the counter a round ahead of the disk, which is just what a restore by one round
looks like. The node would be unproven after the very fault that the counter is for. That was not built.

`go test ./internal/node/disk -bench Counter` gives what it adds to a round: 1.1 µs by default, and 0.26 to 0.36 ms when durable, in three runs on a
shared virtual disk. A note's acknowledgment waits for two rounds in a row.

Whole networks, for 10 s each in alternating runs at `d36e723`. A patch made each node's `runtime` folder its durable one, so all ten files were on that one disk.
The load average was 28 to 74, and the noise is as large as the effect. The table has the acknowledgments' p50 and p99, in ms.

| load | default | durable |
| --- | --- | --- |
| `peak.json` | 10.6, 55; 33.9, 335 | 28.3, 144; 52.8, 314 |
| the same at 1,000 notes/s, with 200 connections | 5.6, 14; 6.4, 22 | 6.9, 24; 5.8, 14 |

So it is off by default: it slows every write, and only the operator knows which volume is never restored.

## Three old disks

| option | verdict |
| --- | --- |
| An offline tool that merges five data folders | Operators would have to ship their disks, and it would be a second copy of the merge. |
| A signed order in a file | It could be used again, after a later loss that nobody had agreed to. |
| **Consent in memory, renewed by a running command** | The catch-up from all five disks was there already. Consent only lifts its limit of two bad ones. Links are authenticated with the operators' keys. |

## What the simulator found

The first 5,000 seeds with reboots and images passed. One later seed stalled: a link that the storm had held up for 1.5 s hid a live peer through a whole
roll call, and the node named a dead one. No node can tell those apart. The act that reboots a bare majority now waits out the storm's delays first.

Passing seeds said less than it seemed. Of nine breaks of these rules, 1,500 seeds caught one, since an old image did harm only if it lacked a note that a bare majority had.
So the oracle now fails any old image that votes by its mark, and `TestRandomStopsAndImagesNeverLetAnOldImageVote` takes 100 random steps with nothing but stops, boots, cuts and images.
2,000 such walks pass, and 600 catch three of the nine. The others need a longer chain of steps, or a second node, and only their scenarios catch them.
