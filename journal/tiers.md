# Tiers: a store that stops growing

## The problem

Nothing was ever deleted. By estimate 4 TB lasted a month at 4,000 notes a second. An idle node gathered table files, and every crash left lanes in memory for good.
No promise may get weaker for that: a note never expires, and a duplicate is caught however late it comes. So old history moves to an archive, and nothing is refused for its age.
[Protocol](../docs/internals/protocol.md#old-history) has the rules.

All figures are from four cores of a busy 32-core machine, with five nodes and the load on them. They are single runs unless a range is given.

## Three small causes, each by itself

| change | before | after |
| --- | --- | --- |
| Merge small files of large values | A checkpoint leaves one for good. After 160 the store never came under 32 files. | Under 32, and the test holds it to that |
| The index follows `memory_mib` | Capped at a fifth of 1 GiB | A fifth of the setting. Not timed here. An earlier run with an index too large to spill took 0.71 cores against 0.90, with 12 million notes waiting. |
| A wipe with 1,000 dead lanes in each of 1,024 shards: a cursor in `fetchLanes` | 133 s | 16.3 to 18.6 s |
| The same: the feed says which lanes are drained | 16.3 to 18.6 s | 3.6 to 3.7 s |
| The same: dead lanes leave memory | 3.6 to 3.7 s, and 365 MB of heap in an earlier run | 3.4 to 4.4 s, and 25 MB |

Pebble never rewrites a file in its bottom level unless something newer lies over it. So the merge deletes two keys that cannot exist, one at each end, and holds a snapshot so that
they are not dropped on their way down. Writing the merged file ourselves and excising the range was the other choice. It cancels compactions under way, and needs more code.

The guess was that the cursor would reach 5 s. It could not: a million lanes were still a million questions, whose answers held nothing but a length.

## The bucket's library

| library | added to an empty program with HTTP | build, CPU | modules |
| --- | --- | --- | --- |
| gocloud.dev/blob with `s3blob` and `fileblob` | 22.7 MB | 52 s | 42 |
| **minio-go** | 2.7 MB | 11 s | 20 |

The folder is a few lines over the project's own durable writes. Keys come only from the environment, so a node never asks a cloud's metadata service.

## Where the build differs from the first design

| first design | as built | why |
| --- | --- | --- |
| Write a pack, and delete the hot copies in the same round. | Archive at once, and drop a window later, just after the pack has been seen again. | What is archived is then always a whole prefix of the chain, whatever must stay hot. And an id can be pruned without knowing its transition: all but the last few are archived. |
| Each extent points to the one before. | A tree with eight children to a node, whose top is in the store. | A year of a desk is 8,760 extents, and a list would take as many reads in a row. After 600 packs the first block takes at most five. |
| One pack for each node and window | Packs of up to 32 MiB of transitions | A pack is built and read back in memory. |
| Every chain is packed. | Only one with 16 new transitions | A block needs a certificate, which is larger than a wallet's transition. |
| All past the published root stays hot. | The fold reads through. | The root is in another shard, and often on another node. Giving the fold only the hot end of one chain can leave it with no consistent cut for ever. |
| A daily check | A listing before every pass, and 16 packs read whole | One rule then covers both the check and the drop. |
| A node refuses another seat's archive. | It writes nothing there, raises an alert, and votes. | It must start while its archive is down, so a start cannot depend on the answer. |
| Repair by the chains' own pages | Two messages with no epochs | See below. |

A pack's name is a hash that includes a random number. Otherwise the replacement of a damaged pack could have the same name, and could never be written.

**The horizon.** It cannot simply be the highest archived id, since anyone can send a note that is dated in the future. Nor can it be the lowest id in a hot transition, since one backdated note
an hour would hold it still. So it rises only past ids that were really deleted, and those are the archived ones that are a window old by the node's clock.
A search's answer "not consumed" names the last transition that it covered, and is void once ids of a later one are pruned.

**An index.** A block's range of ids is not enough: one sender in a thousand with a wrong clock widens nearly every block. An extent's index takes about four bytes an id. It holds only 63 bits, so a hit is confirmed in the block.

**Bytes.** A block leaves out the chain, the number and three hashes that can be worked out, and codes marks as changes. A reader works them out again, and so checks the block against its certificate.
With 8 notes to a transition, 60 desks and 64 bytes of records a note, a note takes 119 bytes in all. A transition costs about 140 of its own, so 128 a note needs at least six notes in each.

## What the simulator found

Of the first 9,600 seeds with archives, three failed for them.

- Two were one bug. A replica that is frozen or outranked has no epoch, and so sends nothing to other operators. If its archive then lost history, it could not get that back, and its heir waited for ever.
  Certified history needs no epoch, so it now has messages of its own.
- One was the oracle's. A slow fsync put a vote, the next commit and the dropping of the first transition into one round.

Seed 3945 later showed a second form of the first bug. A frozen source was behind its peers, so each block that they offered ended past its head, and it took none.
It now cuts a block at its head, and ends it with its own certificate. `TestAFrozenSourceIsMendedFromBlocksThatPassItsHead` fails without that.

Two deliberate breaks passed at first. In both the node had already done, in the background, the work that the scenario meant to deny it.

With those mended, 8,200 more seeds passed.

## On real processes

A window of 5 s, 60 desks, 2,000 wallets that all collect, and 2,000 notes a second for 150 s, with no violation. The tables of one node stood at 22 to 24 MB from the 50th second to the 90th, and at 30 to 37 MB from then on.
Its archive grew evenly to 83 MB. That is about 280 bytes a note, memos included, since at this rate a transition holds only a note or two.

The same load for 100 s, with a fifth of the wallets collecting, and one operator wiped at the 75th second. The machine was too busy for latencies to mean anything.

| hot window | tables at the end | archive | a node's cores | the wiped operator votes after |
| --- | --- | --- | --- | --- |
| an hour, so nothing left | 56 MB | none | 0.40 | 6.4 s |
| 5 s | 18 MB | 39 MB, or 190 bytes a note | 0.41 | 3.4 s |

The independent check now runs with a window of 2 s, and deletes every archive in turn. Both of its local runs passed, untimed.

A language model that had not written it tried it as a user would, and found that a folder which hangs raised no alert, since only an error did. An errand of the keeper now counts as trouble after two minutes, and a reader's failure brings on a check.
It also found that with every archive down, one repeat of an old note held up its whole mailbox, since the design had the fetch answer `NotReady`. To leave the note out in silence would break the second promise.
So a bit in the cursor says that the pass has left something out, and such a pass never reports its end. Clients then went from one operator to the next until their time was up, and called the network busy.
They now end with what the last operator said.

## History that does not fit

A node sizes a shard by its store alone. So a new node with 60 MiB free and a reserve of 40 took a shard with 43 MiB of history, and copied that into
an archive on the same volume. It then declined about 100 of 200 notes, in all its shards. Packs are never deleted, so consuming could not mend it.

| option | verdict |
| --- | --- |
| Count archived bytes in a shard's size | The best, and not built. Packs mix shards, nothing counts their bytes by shard, and a taker with a shared archive copies none. |
| Have the archive's folder leave the store's reserve | A low disk could no longer tier its own store, which is how it frees room. |
| Fetch nothing that is owed while the disk is low | Too late, since a low disk already declines notes. It would also stop the repair of a lost archive. |
| Copy a moving shard's history only down to 1.25 reserves | Chosen. The source has that history and serves the shard meanwhile, so waiting risks nothing. |

On the same processes the new node then copied 10 MiB and kept 49 free. That one shard stayed with its source, and 200 of 200 notes were saved (one run).
`node ready` fails on the new node for as long as the move waits. A node that votes in a shard still fetches all its history, so replacing a silent node can use up the reserve.

## The exact state

Built and on by default: the folder and the bucket, packs, dropping and pruning, reads that go through, owed history, the owner's mark, dead lanes, and the figures. An existing store tiers itself in the background.

These limits remain.

- **The store still grows with chains.** A chain keeps its record, its last transition, up to 15 that are not archived, and up to 1,024 since its checkpoint or snapshot. Most wallets now keep [one or two](ageing.md). Side chains have one transition, so an id of a wallet's own and the pages of a desk's archives stay hot.
  The list of packs takes about 50 bytes for each.
- A note that waits for ever at the front of a mailbox holds that horizon still. The chain's ids then stay, at 32 bytes each.
- While no archive answers, a mailbox with an old note in it gives its fresh ones, and then an error in place of its end. A desk then cannot start on a new folder, if it must read further back than the store reaches.
  And a node cannot retire while its own archive is down.
- A sender who backdates one note an hour makes a search read an index page of every extent. Its token pays, but a sweep's search is the node's own.
- A lost pack that held upper nodes makes all under them owed, though most of that is intact. Finding what is owed walks every chain's tree.
- A pack is never deleted: not after a wipe, a move, a repair, or a write whose reading back failed.
- Damage inside a pack is found when it is read, or in its turn at 16 packs an hour.
- If every archive has lost the same history, reads of it wait for good. There is no command that gives it up.
- A liar that owns a term can now have a pruned note consumed twice, since voters take its word. The writer need not cheat: it remembers no old ids, and so credits the note again if the liar serves it.
  That is from reading `chain/check.go` and `client/intake.go`. No test has a lying operator.
- A pass reads and deletes on the loop, as background work. An hour of the peak may take minutes of rounds, and [it is now spread over its window](spread-pass.md).
- A start still reads every lane's record, and lists the dead ones once to each peer.
- `statement`, `fate`, `disclose` and `audit` in the clients are unchanged, and so are desks' folders.

## The plan for the rest

Catch-ups, moves and laggards now [skip the past](skipping.md).

1. **Side chains.** Let a plain chain's last transition leave too. Extending it reads no transition already, so only `peek`, `Standing` and the reply to a claim need `Recall`.
2. **Fewer transitions,** which is what 128 bytes a note needs at low rates.
3. **Collect packs that no store lists,** which needs all of an operator's nodes to agree.
