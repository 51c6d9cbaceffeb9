# A guard reads the packs

**Problem.** [The guards passed archives of zeros](bugs/guards-pass-a-damaged-archive.md). Only a reading shows that a pack is right, and an archive grows for good.

**Chosen.** Each question has each loop read its packs whole, up to 1 GiB or 20 s. Packs are named by their hashes, so a run of names is a fair sample, and the next question goes on where the last one stopped.
Any damage makes the reading begin anew once it is mended. So a pass means that a whole sample was clean, and the commands say how much that was.

| Option | Why not |
| --- | --- |
| Read everything | A terabyte takes an hour and a half at 200 MB/s, before each restart. |
| Count only packs that were read lately | The zeros can be younger than the reading. |
| Compare the bucket's checksums | Folders have none, and a bucket's is of what it was given, not of what it gives. |
| Keep each file's time of change, and read those that differ | It misses rot. A copy to a new volume would have all read at once, while the keeper archives nothing. |
| Read each pack's first bytes | One request for each pack, and it finds only zeros. |
| Tell siblings of damage by a message | One that is down misses it, and the finder does not know who lists the pack. A note in the archive reaches exactly those. |

A bucket has no way to delete the note. So a listing that sees one reads that pack, and a pack that was restored from a backup counts again.
The note is written beside the keeper's other work. Writing it before the pack left the list would have stopped, on a full volume, the pass that makes room.

**What is left.** In an archive past the limit, a few rotten packs can pass. With a fraction f damaged and 32 packs read, the chance is (1 - f)^32: 3% for a tenth. Four other operators have that history.

**Cost.** A guard's question reads up to 1 GiB for each loop of each operator, and waits up to 20 s for that, or twice that behind another's question. Each pack that is written or checked takes one more small read.
