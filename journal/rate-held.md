# Measuring the rate held

## The problem

CPU for a note at a fixed rate hid every gain: a node spends what one part saves on more turns and smaller rounds. What a user
gets is the highest rate at which every note is acknowledged within a p99, while operators fail. So `bench --search` measures that.

All runs here were on a 32-core AMD EPYC virtual machine, with the nodes on 10 cores and the load on 12 others unless stated.
Other work ran on the remaining cores, and all shared one disk.

## The search

Raising the rate within one run would be quickest, but each rate must meet the workload's faults, on a network without another
rate's backlog. So each rate gets a run of its own. Rates lie on a ladder of 10% steps through the guess. The search strides
two rungs, doubles its stride until the verdict changes, and then halves the gap. A miss ends a second after its first slow
window. A held run must go to its end, and be checked.

The first search, of `b39d9fb` on `peak-two-lost.json` with opaque notes, took about two minutes:

| notes/s | worst window, ms | verdict |
| --- | --- | --- |
| 20,000 | 51.4 | missed, at 7.75 s |
| 16,529 | 49.2 | held |
| 18,182 | 56.0 | missed, at 15.25 s |

The tail is nearly flat there, and the faults set it. One search can therefore be off by more than a rung.

## Wallets' notes

A note to a wallet was in no settle figure, and the limit of 512 wallets online hid how long the others waited. Now a collection
is timed from when it was due. On `busy-wallets.json` at 8,000 notes/s its p99 was 1.5 to 2.4 s, and the p99 of that queue alone 1.0 to 1.2 s.

A wallet used to try once for each payment. If it failed, or came before the note, the drain collected for it, and the drain's time
would have passed for the network's. So it now comes back. That adds collections when the nodes are slow.

The library retries after "busy" for 30 s, so counting errors found none in a run where 4 to 12% of polls and collections had been
turned away. The client's `OnBusy` option names the key whose request was delayed.

## Is the load process the tail?

Five operators of `b39d9fb` cannot take 100,000 notes/s, so the higher rates ran against one operator, which was near or past
its own limit. That flatters the load, since a receipt then has one signature. Traffic was that of `peak.json`, opaque, for 5 to 8 s.

| notes/s | nodes | load's cores, used of given | its lag, p99, ms |
| --- | --- | --- | --- |
| 40,000 | five operators | 6.6 of 12 | 0.8 |
| 70,000 | one operator, three nodes | 7.7 of 12 | 1.6, 3.8 |
| 80,000 | the same | 8.0 to 8.3 of 12 | 2.5 to 3.5, in seven runs |
| 100,000 | the same | 8.5, 9.1 of 12 | 4.9, 5.9 |
| 100,000 | one node | 8.9 of 12 | 2.7 |
| 100,000 | one node, on 6 cores | 9.0 of 16 | 0.7 |

**The aim of 1 ms at 100,000 on 12 cores was missed.** The profile is flat. Writing to sockets takes 22%, reading them 10%, the
client's retry logic 18% and Go's scheduler 8%. The benchmark's own records take about 3%. A trace at 80,000 showed that the
desks' fsyncs also hold between two and three of Go's twelve processors, until the runtime takes them back.

| tried | lag p99, ms | verdict |
| --- | --- | --- |
| 16 or 18 processors on the 12 cores | Lower in six of eight pairs, by 0.1 to 2.9; higher by 1.5 and 1.7 in the others | It costs half a core, and the gain is near the noise. Not kept. |
| Senders that sleep on Go's timers, with no goroutine keeping time | 4.6, against 4.9 and 5.9 | No clear gain. Not kept. |
| One hand-over for all requests that are due at once | 4.4 to 5.0, against 2.5 to 3.5 | Worse. The guess was that it would save wake-ups, but it saved no CPU. |
| Desks' state on tmpfs | 2.8 | Only to find the cause. Real desks pay for their fsyncs. |
| Room for the garbage of wallets' transitions, on `busy-wallets.json` at 8,000 | 7 and 13, against 46 and 71 | Kept. A garbage collection had fallen on the clock. |

So give the load 16 cores from 70,000 notes/s on. On `busy-wallets.json` it already uses 9.7 cores at half that workload's rate.
