# A node starts on an archive that was not copied, if the old place does not answer

**Open.** Found by models that tested the check of a changed `archive`.

**How it shows.** The old place is slow, down or at another service. The node starts, owes its history, and counts as a lost disk until it has fetched that. Nothing is deleted, and no guard counts it meanwhile.

**Cause.** A start is refused only if the old place shows, within 3 s, history that the new one lacks.

**Why it stays.** The runbook has always told an operator whose bucket is gone to give the node an empty one. That node sees just what this one sees: a new setting, an empty archive, and an old place that does not answer.
It must start, since the majority may need its vote. So no rule refuses the one and admits the other. These were weighed, and none was built.

| option | verdict |
| --- | --- |
| Compare the new place with the store's list of packs. | It needs no old place, but refuses the operator whose bucket is gone. |
| Wait for as long as the old place answers. | A small archive takes up to 256 listings. At 2 s each, the operator who flees a sick bucket has no vote for 8 minutes. |
| List many folders at once. | It would catch more slow places within the 3 s, and none that is down. |
| Ask the other service. | The node has only the new service's keys, which the old one must not see. |
| End the node once the old place answers. | A voter would stop at a moment that nobody chose. |

**The same with the new place down.** Another model found that any error there passes too, and the old place is then forgotten. No fix was tried, and the argument above does not cover it.
To refuse would stop a node whose copy is complete and merely down. To keep the old record would refuse a later start, after the node has fetched its history into packs of other names.

**Test.** `TestKnownAnUncopiedArchivePassesWhileItsOldPlaceIsDown`.
