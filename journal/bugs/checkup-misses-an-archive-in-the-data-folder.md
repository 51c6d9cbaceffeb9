# `checkup` missed an archive that a link put in the data folder

**Found by** a model that tested the operator's tools.

**How it showed.** With `archive` set to a symbolic link into the data folder, `checkup` did not name that operator.

**Cause.** `archiveInData` compared the paths as text.

**Fix.** It also follows links, once at each start. That runs in the background, so that a mount that hangs delays nothing.

**Test.** `TestAnArchiveIsFoundInTheDataFolderThroughLinks`.

**Cost.** None.
