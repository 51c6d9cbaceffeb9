# Spreading the archive's pass

## The problem

On separate machines, three operators carried 40,000 real payments a second until a hot window of 60 s came round. Each node's CPU then rose
from 3.9 to 4.6 cores, verdicts' medians doubled, and orders were turned away. The operators had started together, so their passes began together.
In ten seconds of one node's profile, the pass took 2.8 s on the loops and 1.4 s in `pack.Write`. Of that, 1.1 s grew the pack's buffer.

One machine shows it too. With `real-day-short` cut to 5,000 payments a second, 30,000 wallets, one node an operator, no lost operator, 42 s and a window of 12 s,
the purchases' median rose from about 112 ms to over 160 in each pass.

## What changed

Five nodes' CPU seconds in that run, from two profiles of each program. The machine was crowded: the load average was 150 to 200.

| change | measured as | before | after |
| --- | --- | --- | --- |
| A pack's buffer has its room at once | `pack.Write` | 4.7, 4.8 | 3.2, 4.2 |
| A chain with nothing to drop is left to the next pass, which must visit it anyway. An empty forest is not read. A first snapshot makes no chain due. | `Tidy` | 5.4, 6.2 | 3.1, 2.9 |
| Chains are visited in the order of their keys | `pass.step` | 5.2, 5.7 | 6.0, 6.2: no gain seen |
| All of these | `RunBackground` | 13.0, 14.0 | 10.7, 10.9 |
| | the loops in all | 98.9, 90.1 | 90.8, 91.4 |
| | µs a payment | 1,803, 1,606 | 1,601, 1,601 |
| | MiB archived | 186, 140 | 148, 144 |

So a pass is about a fifth cheaper on the loop, which is lost in the noise of a payment's whole cost. What is left is mostly the reading of transitions, and the check that a pack gives them back.

**The pass is spread** by `host.Spread`. After each round's budget it rests for the share of the remaining time that goes with that much of the remaining work.
It aims at the middle of the window, and at its end when cores are short or writes queue. A wrong estimate bends the pace, and hardly moves the end.
A pass that begins late has that much less time, so restarts cannot starve it. The keeper does one thing at a time, so a pass does not rest while the disk is low or the archive needs care.

A test on a simulated clock shows the even pace. **Its gain in latency is not measured**: in the crowded runs the medians swung by more than a pass adds, with either program.
With a window of 60 s at the peak, a pass already took about half of it, so spreading can at most halve its rate there. With an hour, it has far more room.

The cost: a wallet that writes just after a pass has begun waits for the next. Its history may stay in the store for three windows, where it was two.

## The check before a pass grew old

A pass drops on the word of the check before it, which is now up to a window old. A glance that found the archive emptied only made the pass hurry, so it dropped all the rest.
On five processes with a window of 20 s, every pack was deleted during a pass. All 1,000 chains lost their history, though the stores had held it. Deleted between passes, none did.
That is more lost disks than the promises allow, but one mistake in a shared bucket can cause it. A pass now drops nothing after an alarm, and the same two runs lost 0 and 101 chains.
Those 101 were dropped before a glance came. A single lost pack is seldom seen by a glance, so the pass may drop its history, which the next check then fetches from the others.

## What lost

- **Reading ahead off the loop** ([the patch](spread-pass-read-ahead.patch), for the commit "Spread the archive's pass over its window").
  In one run it took 3.5 s on other goroutines, and saved the loops about 1.3 s. Cores are what a peak lacks.
- **Resting only when the node is busy**, as pages do, was not built. Those nodes used 49% of their cores when the pass began, and pages rest from 50%.
- **Holding back all background work** was not built. Sweeps and merges keep pace with the writes that cause them, and [slow pages cost more in all](returns.md).

A pass still begins by reading 16 packs whole, off the loop and without a rest.
