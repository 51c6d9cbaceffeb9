# Ageing at size: wallets' history, and the archive's bytes

## The problem

With [tiers](tiers.md), a store was to stop growing. But in `day-share.json`, with 400,000 wallets and a hot window of 300 s, a node's tables grew from 1.5 to 2.4 GB in 16 quiet minutes.
A copy of that store was counted by table:

| | GB | each |
| --- | --- | --- |
| Notes that wait: advices, and those for absent desks | 2.86 | 613 bytes, of which 485 are sealed |
| Garbage in segments | 0.73 | |
| Wallets' transitions | 1.02 | about 2.7 KB for one that clears 16 advices, since it keeps their memos |
| Chains' records | 0.36 | 900 bytes |
| Desks' and tellers' hot history | 0.32 | |
| Spent ids | 0.24 | |

The guesses were side chains, dead bytes in segments, and wallets' clearings. Only the last was right. A wallet made a snapshot every 16 transitions, and all since the last stays hot.
A chain was also archived only at 16 new transitions, and 99% of these had at most three. So the store was bounded, but at over 40 KB a wallet, and no run came near that.

## The fix

A transition that clears notes now takes a snapshot along, if that is small. A node archives a wallet's chain once a snapshot has passed a transition that is not archived, which is at every second clearing.
A start from the key then also reads one transition, and not up to 16.

| option | why not |
| --- | --- |
| Archive any chain at two transitions. | Without a snapshot nothing can be dropped, and each block has a certificate. |
| Archive by bytes. | The same, and each chain's record would need a count. |
| Let the last transition leave too. | Every start from the key would need the archive. |

`ageing.json` was cut to one operator on four busy cores, 3,000 wallets, 1,200 payments a second and a window of 10 s. From the 30th second to the 120th the tables stayed between 21 and 41 MiB.
At the end the wallets' chains held 4,752 transitions, and 9,345 were archived. Passes, packs and checks took 5% of the node's CPU. That is one run.

**The cost.** The bytes only move to the archive, and the last transition is in both. A wallet's history takes a read for every two transitions there, and a wiped node owes many more chains.

## The archive's bytes

The goal is 128 bytes a note, memos apart. A count of real packs, with the members' keys, showed that a transition costs about 270 bytes of its own, and not the 140 of the packs' test.
The difference was the public part of its change, at 67, and the change's salt, tag and balances.

| change | gain by itself |
| --- | --- |
| An id's time as a step, and the hash of no outputs once | 119 to 112 bytes a note in the packs' test |
| The public part as what differs from the last one's | About 40 bytes a transition, by estimate. The test's changes are zeros, so its fall to 97 flatters. |

So the figure follows how many notes share a transition. Desks and tellers make 1,300 or more a second at any load that lets them.

| run, with one operator | notes in a member's transition | members' bytes a note | wallets' bytes an advice, with memos of 157 |
| --- | --- | --- | --- |
| 2,000 payments a second, with a starved load, before both changes | 11.5 | 129 | |
| 1,200 a second, after them | 1.6 | 278 | 254 |

[Gathering payments](cheap-members.md#fewer-transitions) would save a fifth of the transitions. That cannot reach the goal at a low rate, and saves a few bytes at a high one, for 8 ms more of a quiet p99. So it stays out.

## A wipe and a restart, a year later

`aged.json` was cut to 2,000 shoppers and 400 payments a second, with five nodes and the load on four cores. One run each of `facd6039`, with no violation:

| payments of history | the wiped operator votes after | a killed one after |
| --- | --- | --- |
| 15,000 | 1.10 s | 0.79 s |
| 150,000 | 1.65 s | 0.66 s |

## Dead lanes again

A wipe with 1,000 dead lanes in each shard took 10 to 25 s on a starved machine, since peers go on listing all those lanes until it is over. Searching for each took over a third of the wiped node's loop.
They come in order, so it now tries the next one first. That took those lookups from 57% of the loop to 11%. The node was then ready after 5.4 to 6.3 s, on a machine that was less starved, but not quiet.
