# A payday

`pay-run.json` offers 48,000 notes a second for 10 s. Four in five are payments to absent wallets, and one desk makes over half of those.
Wallets also poll 25,000 times a second, and one in ten comes online to collect. The goal is an ack p99 of at most 250 ms in every 5 s window.
At `c89f872` the worst window was 8 to 14 s.

Two machines appear below, each with 32 cores. The **shared** one had other work on it, with a load average of 40 to 100, and a test had 28 of its cores.
Its figures are single runs of 8 to 14 s, and differ by up to a factor of two between runs. The **quiet** one ran nothing else.

## How the causes were found

A throwaway build printed, each second, the busiest desk's queue and its times to draft, sign, store and commit. Each node printed its turns,
rounds, backlog, window, heap and page faults. A turn of over 130 ms wrote out its stack.

We expected the loops to be full of collections. But admission had already cut those to about 80 a second, of 3,700 offered.
There was no one cause. Each of these hid the next.

| cause | evidence |
| --- | --- |
| **The load process lost its warm heap.** | From second 8 it took 200,000 page faults a second, and the desk's signing went from 20 to 180 ms a transition. |
| **The flow window was too short for large batches.** | Without polls or collections, the owner's window was full 90% of the time while its loop was a third idle. [Far operators](lost-operators.md) needed the same change. |
| **A payment cost every loop about 12 µs.** | Filing it was a third of the loop. [The store's part](loop.md) is told elsewhere. |
| **The loop waited for a checkpoint.** | On the quiet machine, nodes had one turn of 390 to 530 ms in the same second, after 8 s of the payday. The checkpoint rested until the next layer was full. |
| **The heap passed its limit.** | At 300 MB a second a collection began too late. Go then handed back pages from inside the allocator, and a node answered nothing for up to a second. |
| **A busy loop missed the end of its fsync.** | `select` chose that news one time in three while input waited. The owner closed 50 rounds a second, with fsyncs of 6 ms. |
| **The load process choked on its own polls.** | After the payday, 200,000 waiting polls ended within seconds. Its cores waited up to 40 s a second for Go's locks, and a desk took up to 970 ms to sign while the nodes were prompt. |
| **A desk that fell behind made it worse.** | It sent 32 transitions of a megabyte. They waited a second, were refused, and were sent again after a pause. |

## Each change's gain

| change | measured | before | after |
| --- | --- | --- | --- |
| The load process warms huge pages that Go takes to be handed back (`274c915`) | its page faults a second late in a payday, shared | 200,000 | 7,000 to 16,000 |
| At most 8 MiB of transitions in flight (`e1c048b`) | seconds in which a large commit took over 1 s, shared. The worst window did not move. | 4 of 7 | 0 of 6, and 2 of 6 |
| Feeds' last places in memory (`cc774f9`) | the loop's time for a collection, `go test ./internal/protocol -bench Collects`, side by side | 227 µs | 199 µs |
| Filed runs save no lane length, and outputs' receipts have no paths (`2dda179`) | the same for a payment, `-bench Payment` | 18.9 µs | 17.4 µs |
| A checkpoint hurries early (a trial of `a9ba0e4`) | the longest turn, shared | 514 to 611 ms | 67 to 156 ms |
| Collections start half a second of allocation sooner (`a52058b`) | a node's page faults a second, and the worst window, shared | 27,000 and 1,107 ms | 1,000 and 514 ms |
| Every turn takes the syncer's news (`6fc737e`), with faster touching of the heap | the owner's mean commit, and direct notes' p99, shared. The two were not measured apart. | 78 and 1,110 ms | 54 and 147 ms |
| `inParallel` waits only for the work (`48d1045`) | payments' p99, shared | 389 ms | 268 ms |
| A draft reads its records in one pass (`aeb9658`) | a thousand records on one core, `go test ./client/internal/statestore -bench .` | 4.5 ms | 2.5 ms |
| | the desk's mean time to draft, late in a payday, shared | 8 to 19 ms | 9 to 13 ms |
| The load process keeps its polls' goroutines, under 64 contexts (`33defef`) | the worst second's p99 from second 14 on, shared. The second run's polls drained more slowly. | 2,581 ms | 296 ms |
| A hundred payments do not wait for a busy operator's spacing | the worst window, quiet, three runs each in turn. The ranges overlap. | 336, 294, 186 ms | 213, 200, 285 ms |

## What gained nothing

| tried | result |
| --- | --- |
| Keeping the loop on one thread | Its CPU was 21.4 s against 22.3 s, which is noise. A fifth of a turn on the shared machine is a wait for a core. |
| Looking up all of a batch's lanes before storing any run, so that cache misses overlap | No change in the profile. |
| An allowance of 4 MiB in the flow window | Worst windows of 856 and 1,250 ms against 555 to 1,871 ms, on the quiet machine, before the checkpoint was mended. |
| Letting a large transition take at most 3 ms of the admission's window | Its wait fell from about 8 to 2 ms on the shared machine. The quiet one showed no gain. |
| Holding polls back whenever the loop is half busy | Half as many polls were served, and the p99 was no better. |

## Where it stands

The last row's runs were the whole `pay-run.json`, unpinned, on the quiet machine: `5dcea8e` with that change and the tracing.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| acknowledged, with no violation | all | all | all |
| worst 5 s window, ack p99, ms | 213 | 200 | 285 |
| direct notes' p99, ms | 109 | 98 | 116 |
| polls answered in a second of the payday, thousands | 15 to 33 | 15 to 35 | 16 to 28 |
| collections in such a second, of 3,700 offered | 320 to 1,660 | 300 to 1,580 | 240 to 1,920 |
| reconnects that the load left out, of 20,000, since earlier users still waited | 1,516 | 1,896 | 1,228 |

So the goal is met in two runs of three, with no margin. The load process takes 14 cores, and the busiest loop is at work 70% of the time.
Polls and collections give way to payments, and collections catch up only after the payday. A collection still costs a loop far more than the 25 µs that we aimed at.

On a slower host the goal is missed by far. An earlier series, before the last two changes, had worst windows of 0.4 to 3.4 s, and was worst where the cores
waited longest for their host. On the shared machine at a load average of 91, the worst window was 3.5 s. Every note was still acknowledged.

## What was not built

- **No promise round for a new chain.** A replica that enters a term with an empty log would outrank an older term's commit. One that does not enter it
  lets a fenced writer's tail be adopted later. Answers from all five would do, but then one slow operator would slow every wallet.
- **Sending outputs by reference.** Peers get each payment twice, in the `Accept` and in the `Append`. By the profile that is about a tenth of a node's CPU.
  But none of it is on the loop, and resolving the references would be.
