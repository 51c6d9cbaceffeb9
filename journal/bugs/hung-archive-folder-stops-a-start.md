# A node did not start while its archive's folder hung

**Found by** a model that tested the core, with a FUSE folder. `node status` hung too.

**Cause.** Two checks of the settings looked at the folder.

**Fix.** One now looks only at a path that seems mistyped, and the other gives up after 3 s.

**Test.** `TestACheckOfAFolderThatHangsEnds`.

**Cost.** Commands at such a node take 3 s longer.
