# Packs that fail for over two minutes are stored twice

**Open.** It came with [the fix for rotten objects](rotten-object-is-never-fetched-again.md), and a model that tested that fix found it.

**How it shows.** Reads of some packs fail while the archive takes and gives back new ones. The node fetches their history again. If they then recover, the archive holds it twice. That costs room, and loses nothing.

**Why it stays.** A pack that will recover and one that never will look alike until one does. So a node that mends the second within any time stores the first twice. These were weighed, and none was built.

| option | verdict |
| --- | --- |
| Wait longer. | It moves the limit, and real rot leaves a copy short for that much longer. |
| Delete the old pack afterwards. | A sibling may list it in a shared archive, and so may a backup of the store. It may also hold a shard that has left. The node cannot read it to find out, so it could delete a last copy. |
| Write the same file again. | A pack's name is the hash of its bytes, and the store does not keep their layout. |
| Take a pack back if it recovers before it is mended. | That is done where no peer has the history. Elsewhere it would only save what is still owed by then. |

**Test.** `TestKnownPacksThatFailForLongAreStoredTwice`.
