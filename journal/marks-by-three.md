# A mark takes three operators

**Problem.** [One operator could raise the mark](bugs/one-operator-marks-a-recovery.md), which stops every payer and cannot be undone.

**Chosen.** `node mark-recovery` is a consent that stands while the command runs. Its node tells the holders of all shards, and they answer with all who have said so in the last 10 s.
The node that finds a majority raises the mark. A merge counts the consents on the last pages that it has merged.

| Option | Why not |
| --- | --- |
| Three signatures on the mark | They stop a liar too, but every envelope carries the mark, and a liar can stop chains in other ways. The bug was a slip. |
| Asking the other nodes whether they agree | A poll asks only those that hold shards, and the command may run on any node. |
| The holders raise it themselves | Each would raise its own, and a payer that reconciled in between would stop again. |
| A consent that ends when the mark changes | A restored node can learn an old mark meanwhile, and its command would report that as the new one. So a consent names the least mark that it wants. |

The mark rises at least to the latest that any of the three wants. Otherwise the command of an operator whose clock is a second ahead would wait for ever.

`node recover` used to end by raising the mark again, to reach the shards that needed no merge. It now only spreads it.

**Cost.** An operator that restored its counter alone must ask two others to mark. One that comes after the other three waits, and is told how old the last mark is.
A consent outlasts its command by up to 10 s. The messages about revocations have three more bytes.

**Left.** The mark is still not signed, so an operator that alters its program can raise it.
