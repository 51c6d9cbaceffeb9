# A flipped bit passed for a later format

**Found by** a model that tested the disks, as a lead. With the 3 in `store/FORMAT` turned into a 7, the node exited and did not heal.

**Cause.** That file had no checksum.

**Fix.** It has a second line with one, which a start adds. Earlier releases read only the first line, so the format is still 3. A later number with no checksum, or with the right one, is still refused and left alone.

**Test.** `TestEveryFlippedBitInTheFormatIsDamage` in internal/store.

**Cost.** None.
