# The upgrade's steps cut every archive off

**Found by** a model that followed docs/upgrading.md from 31ef0d4c. All five nodes lost sight of their old history at once.

**Cause.** The steps were written for releases with no archive, and had each operator choose a new place for one.

**Fix.** They say to leave the fifth release's setting alone. A node whose setting is changed without a copy still starts, and fails `node ready`. Its old files stay where they were.

**Test.** None: it was a wrong sentence. The tester's run with the setting left alone passed.
