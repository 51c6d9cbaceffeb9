# Overload: the protocol's side

The node's admission queue and the client's retries are separate pieces. This entry is about the rules between nodes.

## The problem

At `e5b2282`, a few seconds past the limit made the network save almost nothing, and it stayed that way. Healthy operators answered "no majority".

We ran `pay-run`, `overload` and `far-apart` on a throwaway build that printed, each second, the loop's time by kind of input, queue depths,
refusals, terms, repairs and resends. The machine was shared, so read the counts and not the speeds. Figures are for one node.

| cause | evidence | guessed? |
| --- | --- | --- |
| **A survey storm.** A poll cost ten messages, and a late one was repeated every 100 ms, to every peer. | `pay-run`: 27,000 surveys a second before the burst, and 140,000 to 290,000 in it. Rounds fell from 400 a second to between 1 and 4. `far-apart`: from 10,000 to 98,000. | Only the cost of a poll. The repeats were the killer. |
| **Turns had no bound**, and a sign of life counted for 50 ms. | Turns of 100 to 550 ms. Nearly every write waited at the majority gate (16,000 a second in `overload`), and up to 27,000 calls a second heard "no majority". | Partly. The signs waited behind turns, and not behind bytes. |
| **Dead work.** A full queue parked the readers, so the node served sends that their senders had given up, and did not answer pings. | Frames waited up to 11 s. Handshakes rose from 50 a second to 650. | Yes |
| **First touches of memory** | In a later profile, copying into and clearing fresh pages, and giving them back, was 17% of the CPU. Single inputs took 50 to 100 ms. | No |
| Links drop frames, and repair adds to the queue | Disproved as a trigger. Links held 2 to 17 MB. Repair was 0 until a killed node came back. | Wrong |
| Late writers change terms | Minor: 1 to 15 desks' terms a second. | Overrated |

## The design

Envelopes already carried a clock and its echo. Since links keep their order, an echo is an acknowledgment of everything before it, and so gives three things for nothing:

1. **A loss detector.** Nothing is repeated until the peer has echoed past it. This covers surveys, appends, accepts, proposals, stranded tails, pulls and outputs' stand-ins, which each had a timeout of their own.
2. **A window**, as in TCP: no more in flight than the majority took in the last 1.5 base round trips and 40 ms. It replaces the 2 MiB of "young" notes and `Outputs.Slack`.
3. **The difference between busy and gone**, together with the links' heartbeats.

Options that we dropped on paper:

| option | why not |
| --- | --- |
| Stop while the oldest batch is late | One stuck shard or chain would stop the whole node. An echo passes stuck work. |
| Count a call until it is answered | The same: a writer with a stuck 16 MiB tail would close the window for everyone. |
| Push every lane's length to every peer, so that a poll needs only an echo | In a payday that is four updates for each note, which is more than the polls cost. |

## What failed

The first window passed with the CPU as the limit, and collapsed on the simulator's 7 Mbit/s links (capacity about 500 notes a second). Each row adds to the last.

| change | saved in each second at five times capacity | slowest receipt |
| --- | --- | --- |
| first window | 299, 508, 90 | 3.4 s |
| The floor of 512 KiB shrinks under a backlog, and a rising base drains the window | 346, 428, 371 | 2.9 s |
| Work that lands late counts for less | 489, 288, 121 | 2.4 s |
| A pull waits for the writer's echo | 489, 288, 121 | 2.4 s |
| Writes at the majority gate close the window | 482, 535, 467 | 0.54 s |

The last was the main fault, and we guessed three others first. Writes at the gate were not in flight, so the window looked open, and 1.5 MB then left at once.

The drain had a fault of its own. It ended when nothing was in flight, but desks' fetches are never held back. So in `far-apart` at a quarter of its rate, three nodes
admitted almost nothing for 3 s after they lost a near peer: the worst window's p99 was 5.9 s. With a drain that ends when the earlier work has landed, it was 226 ms
(shared machine, with other changes between the two runs). In the simulator, that change alone took the notes saved from 422 of 1,782 to all.

At first only writes waited for the window. Polls then took the peers' time, and the window shrank around them.

## Each change's gain

Clean 32-core machine, `pay-run` cut to 17 or 18 s. Single runs unless a range is given.

| change | before | after |
| --- | --- | --- |
| Echoes, the window and cheaper polls (`8d1aca7`), with the old node and client | `pay-run` stalled for 51 s, with 81% acknowledged (the full 25 s) | All acknowledged, ack p99 8.4 to 11.4 s, longest stall 6.7 s. A first run on a cold machine did not end in 55 s. |
| Polls wait for the window too, and a chain's barrier asks only a majority (`839a231`, with the next row's commit) | `overload`: 73,000 saved a second from 5 to 12 s, p99 under 100 ms from 23 s. `pay-run`: 92% acknowledged, on a noisier host. | 91,000, and from 19 s. `pay-run`: all. |

The loop's time for one operation, from `go test ./internal/protocol -bench .` on the shared machine (noise about 10%):

| change | payment to an absent wallet | a wallet collects |
| --- | --- | --- |
| before | 8.3 µs | 110 µs |
| A flat index for the store's layer, and summaries that decode no certificate (`e8b39de`) | 7.4 µs | 105 µs |
| A heap in huge pages, tried by itself | 8.1 to 6.8 µs | 118 to 102 µs |
| Wallets' records are read ahead of the loop, on other cores (`90a4577`; a longer run, with larger tables) | 12.6 to 9.5 µs | not measured |
| No `Commit` for a first claim, and no sweep of an emptied mailbox (`f6a6dad`) | | 128 to 120 µs, which is within the noise |

A collection's profile is flat. Its largest part is the feeds, at 27%: each of four peers lists the chain to each replica, which looks it up.

An empty poll costs the five loops 7 µs in all. In the first trace it cost about 44 µs, with the tracing's own cost.

## Catching up

A wiped replica got one page of a chain, 64 transitions, for each round trip. Now a question that follows a page is answered by up to 16.
In the simulator, with 4,000 transitions, it votes after 10 round trips and not 72. Answering every question so was no good:
when pages took seconds, each repeated question brought a whole series again.

## The three workloads, beside the release

`a085706` against `e5b2282`, each with its own client and load process, in turn on a clean 32-core machine. `overload` had `--server-cpus 0-9 --client-cpus 10-31`,
and the others were unpinned. In the first two runs of `a085706` the machine's cores waited about 110 to 125 s in all for their host, and in the third 17 s.
No run that ended had a violation. At `a085706` no node answered "no majority".

| workload | commit | run | acknowledged | worst 5 s window, ack p99 | longest stall | worst second's p99 late in the run |
| --- | --- | --- | --- | --- | --- | --- |
| `overload` | `e5b2282` | 1 | no result within 90 s | | | |
| | | 2 | 94.4% | unbounded | 27.9 s | unbounded |
| | | 3 | 92.8% | unbounded | 20.3 s | unbounded |
| | `a085706` | 1 | all | 4.2 s | 1.2 s | 44 ms from 20 s |
| | | 2 | all | 3.4 s | 0.3 s | 46 ms |
| | | 3 | all | 3.0 s | 0.3 s | 58 ms |
| `pay-run` | `e5b2282` | 1 | 63.8% | unbounded | 53.5 s | |
| | | 2 | 64.5% | unbounded | 49.6 s | |
| | | 3 | 63.0% | unbounded | 39.4 s | |
| | `a085706` | 1 | all | 13.9 s | 0.8 s | |
| | | 2 | all | 13.1 s | 1.0 s | |
| | | 3 | all | 8.0 s | 0.4 s | |
| `far-apart` | `e5b2282` | 1 and 3 | no result within 135 s | | | |
| | | 2 | 99.6% | unbounded | 84.8 s | 29.6 s from 32 s |
| | `a085706` | 1 | all | 9.7 s | 2.4 s | 2.1 s from 32 s |
| | | 2 | all | 2.7 s | 1.2 s | 230 ms |
| | | 3 | all | 2.2 s | 0.8 s | 180 ms |

"Unbounded" means that over 1% of the notes were never acknowledged.

`overload` meets its goal of 100 ms from 20 s on. `pay-run` misses its 250 ms, and `far-apart` its 400 and 150 ms.

## A cost that never came back

About 70 declined claims at each node left a quiet network answering "busy" for minutes. Work lands only once a round has carried it, and a call that was answered
at once gave the node no reason to close one. Refunding on each path that declines would have left the next such path to chance. So spent work is itself a reason
for a round, whatever became of it. The window first compared times to tell what a round had carried. A clock that stands still would then have closed rounds without end, so it counts.

No test had seen it, since the seeds' clients never fell silent. Now every seed ends with silent clients. In any run, a node that has had no call for 15 s must have
had nothing in flight since: in its window, its notes, its transitions, its reads or its forwarded calls.

The extra rounds reshuffled the seeds, and seed 615 found an older fault. A node dropped a restored sibling's envelope, with a claim's answer in it, and the caller waited 10 s.
Dropped mail now counts as a lost connection does, and the caller hears "in doubt" at once.

## What was left at `a085706`

- **`pay-run`'s payments.** Direct notes had a p99 of 265 to 539 ms, and payments fell behind from second 8. One run at `e77a952`, cut to 18 s, had a worst window of 1.4 s.
  [A comparison on smaller machines](beyond-capacity.md#did-pay-run-get-worse) found no commit that made it worse.
- **`far-apart`** is slowest from 20 to 28 s, and in some runs that begins before the two operators return. We have not traced it.
  A round serves the same share of pages to a lagging peer however busy the node is. A smaller share under a backlog is untried.
- The loop is still one goroutine, and a wallet's collection costs every node's loop over 100 µs.

## The final runs

`00f94b9` in turn with `e5b2282`, each with its own client and load process, on a clean 32-core machine. It has the changes of [payday.md](payday.md), [loop.md](loop.md) and
[lost-operators.md](lost-operators.md). The host was crowded: in the three rounds the cores waited 513, 531 and 383 s for it, and 5, 916 and 434 s in the release's.
`00f94b9` acknowledged every note, and no node said "no majority". No run that ended had a violation. Times are in ms.

| workload | figure | target | run 1 | 2 | 3 | `e5b2282` |
| --- | --- | --- | --- | --- | --- | --- |
| `overload` | worst second's p99 from 20 s | 100 | 29 | 52 | 63 | 96.4% acknowledged; twice no result within 80 s |
| | worst window | | 1,385 | 3,983 | 3,766 | |
| `pay-run` | worst window | 250 | 173 | **526** | **455** | 70.1%, 57.3% and 48.7% acknowledged |
| | reconnects that the load left out | | 1,610 | 9,514 | 8,197 | |
| `far-apart` | worst window | 400 | **2,714** | **624** | **450** | three times no result within 110 s |
| | worst second's p99 from 32 s | 150 | **200** | **264** | **377** | |
| | longest stall | | 1,765 | 1,188 | 1,217 | |
| | reconnects that the load left out | | 5,404 | 3,131 | 1,179 | |

Notes get through because other work gives way: the nodes answered "busy" 110,000 to 267,000 times in `pay-run`, and 296,000 to 393,000 times in `far-apart`.
The load leaves out a reconnect while too many earlier users still wait, so it offered fewer than the files ask for.
