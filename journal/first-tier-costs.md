# What the fixes of outcomes and trades cost

The fixes change a teller's intake, a visit's first packet and a take's price, which are all on the main job's path. So the whole workloads were timed, in turn with release 0.7 (4a9cd4a1), on a machine of 32 cores that ran nothing else.

```sh
./nr bench workloads/wallets-two-lost.json --server-cpus 0-9 --client-cpus 10-31
```

The new program also has the faster visits and the fewer bytes between nodes, so the difference is not the fixes' alone. No fix was timed by itself here.
**Waited** is how long the machine's cores waited for their host, over the whole run. No run had a violation.

## wallets-two-lost, at c1d6413b

That is before the [sizes of transitions](sizes.md) changed.

| Run | Acknowledged | Window, ms | Purchase p99 | Verdict p99 | Settling | µs a note | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7 | 96.9% | overloaded | | | | 441 | 391 |
| New | All | 199 | 454 | 322 | 744 | 386 | 7 |
| 0.7 | All | 387 | 823 | 505 | 1,039 | 389 | 11 |
| New | All | 1,204 | 1,063 | 865 | 1,480 | 393 | 35 |
| 0.7 | All | 170 | 536 | 274 | 599 | 381 | 6 |
| New | All | 97 | 279 | 207 | 456 | 387 | 27 |

A note's CPU is the same. The times vary more between runs than between programs. The new program's window of 1.2 s has no known cause.

## trades-two-lost, at 24ebb93c

One more run of each program was cut off at 230 s, with no result. The others took 163 to 202 s.

| Run | Acknowledged | Window, ms | Trade p50 | Trade p99 | µs a note | Waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7 | All | 76 | 66 | 194 | 504 | 177 |
| New | All | 60 | 73 | 154 | 511 | 106 |
| 0.7 | All | 61 | 64 | 146 | 491 | 30 |
| New | All | 72 | 71 | 174 | 499 | 98 |

The typical trade takes 7 ms longer, and a note about 1.5% more CPU.

## The simulator's pinned scenes

The figures of `one-slow-node` and `two-ailing` moved, and were pinned anew. The commit that did so blames the ask before a visit, which is wrong: no scene makes sealed visits.
Bisecting `one-slow-node/7` finds 1e6afba9, with which a follower's pass no longer ends in the middle of a repair. That seed met its goal before, and now has a p99 of 62.5 ms against a limit of 30.8.

That is a new draw, and no trend: of seeds 1 to 48, nine missed the goal before that commit, and ten do now. Eight are the same seeds. The worst `two-ailing` figure rose from 978 to 1,159 ms, and of the other five that moved, three rose and two fell.
