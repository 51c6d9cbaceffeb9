# The upgrade's steps cut every archive off

**Found by** a model that followed docs/upgrading.md from 31ef0d4c. All five nodes lost sight of their old history at once.

**Cause.** The steps were written for releases with no archive, and had each operator choose a new place for one.

**Fix.** They say to leave the fifth release's setting alone. A node also records its archive's place in the data folder. When the setting differs, it compares the old place's first packs with the new place, and refuses to start if none is there.
An old place that is empty, gone or silent for 3 s refuses nothing, since the runbook gives a node whose bucket is gone a new one.

A model testing this found that it stopped the upgrade of a node that had moved its archive long before, and left the old packs. So with no record, a new place that has packs of its own passes (`TestLeftoverPacksStopNoNodeThatHasNoRecordOfItsArchive`). Another then found that a sibling's packs passed for those, and that the usual place left no record. It now does.

**Left.** With no record, a sibling's packs still pass. With no record, as after 31ef0d4c, only the usual place is compared. Nor is a bucket at another service, which would be shown the new one's keys.

**Test.** `TestAnArchiveThatWasNotCopiedIsABadSetting`.

**Cost.** Up to 3 s, at the first start after the setting has changed.
