# A damaged file of handovers put a node in doubt at every start

**Found by** a model that tested [the fix for damaged lists](damaged-list-revives-a-token.md), which caused it. One bit of `handovers` flipped at an operator whose
network file was up to date. It restarted and served. Much later it was one of three that started, and they refused every write.

**Cause.** The file was written only when the node learnt a handover that was new to it. So the damage stayed, and each start found it again.

**Fix.** The save that ends the doubt also rewrites the file. By then the node has heard from enough peers. (`node/serve/doubt.go`)

**Test.** `TestDamagedHandoversAreDoubtedOnlyOnce`.

**Cost.** One write of a small file, after damage.
