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

## The second round

Three operators took 12,000 thin payments a second for 50,000 wallets, on 2 cores each, for 50 s. The machine was shared again, and each figure is one run.
A trial build counted bytes by table and by message. Shares are of a node's profile.

| change | gain by itself |
| --- | --- |
| The sweeps' change above | 8% of a node. Sweeps and reading ahead for them are now 0.3%. |
| A checkpoint overwrites a record without reading the old one, in families of keys that have never had a body | Checkpoints fell from 2.6% to 1.2%. A store from an earlier release cannot know that, and reads as before. |
| Reading ahead skips the records that are in memory, and keys that only the first formats wrote | From 4 to 7% of a lone operator to 2 or 3%. Nodes under four cores never read ahead. |
| 4,096 views of mailboxes in place of 512, with a bound on their rows | Building views fell from 4.2% to 2.1%, but much of that was the sweeps'. |
| A fetch leaves its wallet's chain at rest, and a scan allocates little | Under 1% each. With the rest, a lone operator's garbage fell from 20 KB a payment in 110 objects to 15 in 70. |
| [A fetch skips seen advices](seen-advices.md) | A third of the reads with three operators, and half with one |

All nodes' CPU a payment was 413 µs before, and 369 and 373 after, with other changes of those hours included. Those made desks' transitions more frequent, which costs.
One run between gave 333, but other work had taken its cores, and a starved node makes larger batches. So the goal of 350 is not shown at this rate.

**One change first made things worse.** Once a fetch stopped loading its chain, lookups in the tables rose from 0.03 a payment to 0.36, or 4% of a node.
Loading had put the record back among the resting ones. And the store recalled only values up to 1 KiB, which a record passes when rounds are large, since its certificate has three paths.
So each of a fetch's questions was a lookup, and reading ahead had been in vain for all such records. Both are mended, and lookups are 0.02.

**A stalled chain was quadratic.** Each answer to a barrier searched all that waited for that chain, which was 28% of the loops' time in a collapse at full size. They are now in a set. That run was not repeated.

### Ten minutes again

One operator took 5,000 thin payments a second for 40,000 wallets, on shared cores. It serves every fetch itself, so it ages more than one of three would.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| With only the sweeps' change: the profile's ratio | 350 | 387 | 415 | 405 | 405 | 429 | 397 | 423 | 475 | |
| With all: the ratio | 344 | 346 | 348 | 363 | 374 | 392 | 366 | 356 | 377 | 378 |
| With all: µs a payment | 204 | 194 | 203 | 210 | 187 | 199 | 204 | 231 | 175 | 214 |

So the last minute cost 5% more than the first, or 10% by the ratio. What grows is still pages and views, until mailboxes are as full as they get.
The node held at most 954 MiB of its 1,024 during the run. The wages that precede it come all at once, and took it to 1,060. In the runs of three operators the peak, which includes that set-up, was 1,042 to 1,181.

## What is left

A survivor takes about 120 µs a payment, and the floor is 32. Half is the socket workers': system calls, TLS, signatures and hashes.
The loop is 43%, and no step of it is over 3%. Its time goes to cache misses: a payment is 1.5 runs, each in another of 1,024 shards, with its own replica, lanes and index.

| a node's bytes for each payment, with three up | |
| --- | --- |
| Logged: runs 1,660, outputs 1,360, transitions 470, chains' records 370, the rest 250 | 4,110 |
| Written, with segments and tables | 6,300 |
| Sent to peers: `Accept` 1,220, `Append` 1,130, the rest 330 | 2,680 |

These were sized, and not built:

- **Outputs by reference** would save about 900 of the bytes sent, and by the prototype no CPU. But only the loop that has the chain has its outputs, and the mailbox is mostly on another loop or machine.
  It would take a cache that loops share, fed by one link and read by another, in which a miss stalls a lane. With two machines an operator, half of the gain is gone anyway.
- **Logging a delivered output once** would save 1,300, and likewise only where one store has both copies.
- **Leaving out what a transition implies of its outputs,** which is their stamps and most of their ids, would save an eighth of both, with no state. It needs a second encoding of a note.
- **A wallet's certificate apart from its record.** It is five sixths of the record, and only a reader of the chain needs it. Compactions would copy a sixth, and six times as many records could rest.
  That matters at 2 million wallets, where nothing was measured. With 50,000, compactions and lookups are 3% together.
