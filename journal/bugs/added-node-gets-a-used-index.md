# An added node got an index that another machine had had

**Found by** a model that tested the operator's tools. It is what [an earlier fix](retired-node-runs-again.md) left. A node retired, and its data was deleted while its service stayed enabled.
A new node got its index, and saved notes with two operators. All lost power, and those two lost their disks. The retired machine booted first, and answered `node recover` for its successor.
10 of 20 acknowledged notes were gone, in both of two runs.

**Cause.** `node add` took the smallest index that the lowest live node did not know to be in use. That was a retired node's, or, at a node that had lost its disk, a down sibling's.

**Fix.** (`node/cluster/number.go`) The newcomer draws its index from 1,000,000 to 2,000,000,000, which is above all that were counted from 0. It still asks a sibling, to check its key and UDP, but ignores the number,
since an earlier release gives a used one. A node that is asked draws too, for a newcomer of an earlier release. News now hurries to the 16 lowest members, and not to the indexes below 16.

**Why not a counter.** It goes with the disks that hold it, and cannot know who retired under an earlier release. A draw needs no memory. Two draws are equal once in two billion.

**Tests.** `TestNodesAddedAtOnceGetNumbersThatNoNodeHasHad`, which replaces the test of the smallest free numbers, and `TestAWipedNodeDoesNotGiveOutADownSiblingsNumber`.
The script now finds all 20 notes. The wiped machine joins as a third node, and takes its share. Nodes of `04f6aac` and `f7033b7` work beside one with a drawn index.

**What was left.** An index that an earlier release had given out twice stayed so. The retired machine now [does not start](../one-version.md#a-retired-nodes-index).

**Cost.** Operators that add nodes no longer [place alike](../placement.md), or copy each other's pins. Their nodes have more links and smaller batches, as at operators of unequal size. This was not measured.
Indexes have up to ten digits. A wait for a retired node's index no longer ends by chance with the next `node add`.
