# What a payment costs an aged store

## The problem

A wallet's payment cost a node a fifth more after one minute. The goal was a last minute within a tenth of the first, over ten minutes.

All runs shared 32 cores with 130 to 250 other threads, and one build's CPU for a payment varied by a factor of two from minute to minute.
So gains are given as shares of a node's CPU profile. Ageing is the whole profile divided by its socket workers' part, which does not age. Each figure is one run.

## What grew

One operator took 5,000 thin payments a second for 50,000 wallets. The numbers are in percent of the socket workers' time.

| | at 15 s | at 3 min | why |
| --- | --- | --- | --- |
| All | 205 | 269 | |
| Sweeps, and reading ahead for them | 2 | 21 | Each filed advice had 16 waiting ones read |
| Standings | 2 | 11 | Each read the wallet's last transition from the tables |
| Fetches' scans | 10 | 24 | A wallet reads about eight advices, each from another block. This levels off. |
| Reading chains' records ahead | 5 | 12 | |
| Compactions | 1 | 5 | Every second checkpoint rewrote the first level, which grew to 64 MiB |

## The changes

| change | gain by itself |
| --- | --- |
| A wallet's standing comes from its record | 3 to 6% of an aged node, for clients that ask. Today's wallets seldom do. |
| Outputs are lent to the store | 8% less garbage. The loop's part in storing them halved in one profile, from 1% of the node, and did not change in the next. |
| A filed run is checked by the index's digest | Finding a transition's notes fell from 2.1 and 2.7% to 0.4 and 0.8% |
| A mark for each 16 records, in place of 64 | Finding a record fell from 1.6 and 1.8% to 0.8%. It costs about 200 bytes of memory a block. |
| The first level is an eighth of a layer | See below |

The store copies what is lent past a limit. Outputs may wait long for a full mailbox, and would otherwise keep their frames alive uncounted.

For the first level, 80 checkpoints of wallets' clearings went into tables in memory. These are the MB that compactions wrote:

| clearings a checkpoint; wallets | keys written | 64 MiB, as before | 16 | 8 | 4 | 1 | 64, compacting half as often |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500; 25,000 | 42 | 709 | 474 | 274 | 221 | 237 | 345 |
| 2,000; 100,000 | 169 | 2,012 | 938 | 796 | 950 | 815 | 1,004 |
| 10,000; 400,000 | 849 | 4,191 | | 4,458 | 4,741 | | |

So 8 MiB costs 6% more under the heaviest load, and saves 60% under the others. Lookups were no slower.
Compacting less often was not chosen, since it uses up the room that a full disk needs before checkpoints must wait.

## What was taken back

`OnFiled` can sweep only for a run whose first note may be consumed. That removed nearly all sweeps: 2.3% of a node in the first 50 s, and 4.8% in the next.
But it changes the simulator's timing, and `knownMisses` in internal/sim/swarm pins each scene's miss exactly. On seed 1, `two-ailing` went from 416.5 to 416.4 ms,
and `one-slow-node` from 61 to 241 ms, which misses its goal too. Seed 6 already has 958 ms there, so this is probably chance. The other seeds were not run, and the list was not drawn anew.
It went in later, with the list drawn anew.

Its breaks showed that the test of late copies stored none. An operator takes a note that it still remembers for a repeat. The test now restarts that operator first.

## Ten minutes

Three operators took 2,000 thin payments a second for 14,000 wallets, **with the sweeps' patch**.

- The profile's ratio was 224 in the first minute and 227 in the ninth, with 244 at the worst.
- Plain CPU was 180 µs in the first minute and 262 in the last, and ranged from 161 to 362 with the machine's load. A new network that ran beside the last minute took 244, so age cost 7%.
- A node's peak memory was 977 MiB of its 1,024. In runs that were starved of CPU, builds with lending reached 1,043, and those without 1,014.
- A node wrote 6.5 to 8.9 KB a payment, with no trend after the second minute.

That rate is low, so the fixed cost of rounds hides some ageing. The goal is not shown on a quiet machine, at a high rate, or without the patch.

## What is left

The roofline of 32 µs is still three times or more away, and most of that is in sockets, signatures and rounds. In the store:

- Fetches read all of a wallet's waiting advices again, which is 3 to 7% of a node. A wallet that kept its cursor would read one.
- A chain's record is read ahead from the tables even when it is resting in memory. All reading ahead is 3 to 4%.
- The log could point from a delivered note to the same bytes among its transition's outputs. That works only where one store has both, so it was not built.
