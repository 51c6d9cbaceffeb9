# A new store takes over the old one's packs

Only a store knew which packs it used. After a lost disk, a node fetched all history again beside its intact packs, and [filled the volume](bugs/second-archive-fills-the-disk.md). Where all five stores were lost in turn,
the history lay in five buckets, and nothing could read it.

| Option | Why not, or why |
| --- | --- |
| Delete the packs that no store lists, once three other operators are whole. | Siblings share an archive, and a silent one's list is unknown. It needs the right to delete, gives up a copy for days, and restores nothing. |
| Keep a copy of the forests in the archive. | Existing archives have none. |
| Read the packs themselves. | Chosen. A pack has no table of contents, but each piece ends by itself, and a block's hashes lead to its certificate. The index and the node after the blocks are worked out again, and compared byte for byte. |

**A certificate is not enough.** A recovery can lose a committed transition that an archive still has, and another then takes its number. So extents are taken only as far as hashes lead to them from the chain as it is now.
The first plan went forwards from the first owed number. Two operators with different holes would then each wait for the other's hash. So it goes backwards from the top, which the node's own store mostly vouches for.

**Who reads.** Only a replica that began empty or old, or has missed whole files. A laggard's debt cannot be in its archive, and in a shared bucket it would read all its siblings' packs for nothing.

That was too narrow, as [testers found](bugs/packs-that-were-given-up-are-never-read-again.md). So a debt that nothing else pays, and a shard that returns, get a deep survey of all packs.

**Where the findings are.** In memory, for the shards that the node holds, up to 500,000 extents. Further shards get another survey, as does a restart. A table in the store would spare those, but for a shared archive could itself fill the disk.

| Script | Before | After |
| --- | --- | --- |
| A damaged store, with the archive in the data folder | 46% of the disk to 91% | 47% to 47% |
| A lost data disk, with the archive on its own volume | 60% to full | 60% to 60% |

**Left.** A pack with one damaged byte gives nothing. Hot history is archived a second time. A shard that moves away leaves its packs, so an added node frees none of an archive.
