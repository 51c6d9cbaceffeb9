# One flipped byte on a disk that was over half full ended a node's voting

**Found by** a model that tested the disks. The node set its store aside, and the fresh one did not fit beside it.

**Cause.** The damaged store was deleted only after the catch-up.

**Fix.** It also goes when the disk is low. Either way it goes only if, in every shard of the network, this node has caught up or hears three other operators vote.
Those three hold every acknowledged write between them, which is the rule that the catch-up itself rests on.

**Test.** `TestADamagedStoreMakesWayOnlyForACopyThatCanBeWhole` in internal/node.

**Cost.** On such a disk, the damaged store is gone if two more disks are lost during the catch-up. That is beyond the promises, and no program could read it.
