# A retired node ran again, and was taken for the node that had its index

**Found by** a model that tested the operator's tools, on real processes. It showed in four ways.

- **Notes were lost.** A new node got a retired one's index, and saved notes with two operators. All lost power, and those two lost their disks. The retired machine booted
  first, and answered `node recover` for that index with its empty store. 9 of 20 acknowledged notes were gone.
- The retired machine booted where gossip did not join it to its successor. They took turns at the mail, and after the grace the live one exited as replaced.
- It waited as a twin, took the index during a clean stop of its successor, and locked that out.
- It was called safe to delete, and then took all shards of a sibling that was down for 80 s.

**Cause.** A retirement never became final. The siblings freed the index, but the node saved only that it was retiring. A retiring node starts like any other, and takes shards if no other node lives.

**Fix.** (`node/cluster/retire.go`) A node saves the file `retired` before its card says so, which is what frees the index. From then on it takes no shard, and ends if gossip shows a twin. `node run` exits with 2 before it opens the disk.

**Why it is safe.** An empty store is not enough, since a damaged one is empty too, and its shards would wait for this node for ever. So a sibling must also say, on its own link, that it votes in each shard.
The node then has no copy, and never gets one. Whoever missed the retirement needs only its answer, which it gives once the file is deleted.

**Tests.** `TestARetiredNodeDoesNotStartAgainUnasked`, `TestARetiredNodeLeavesADeadSiblingsShardsAlone`, `TestAnEmptyNodeHasHandedOverOnlyOnceItsSiblingsVoteEverywhere` and `TestARetiredNodeYieldsToAnyTwin`. The four scripts pass.
Those did not show that the node uses the planner's two rules. `TestAnEmptyNodeRetiresOnlyOnceItsSiblingSaysThatItVotes` fails if it does not ask `HandedOver`, or if its card does not wait for the file.
`TestARetiringNodeLeavesNoShardToASiblingWhoseCardSaysRetired` fails if a card does not set `Retired`.

**What failed.** The first form broke `dev up`, which started retired nodes too.

**What is left.** A machine still runs if it retired under an earlier release, or if its data was deleted and its service left enabled.
It is then one more node, since [indexes are no longer reused](added-node-gets-a-used-index.md). `node retire` says to disable the service first.

**Cost.** `node retire` also waits for shards that were never on the node, while a sibling is down or catches up. A retired node that still serves browsers or is a seed does not come back from a reboot until the file is deleted.
