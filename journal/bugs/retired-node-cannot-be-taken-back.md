# A retired node could not be taken back

**Found by** a model that followed the manual. With the file `retired` deleted as advised, the node retired again at once.

**Cause.** The file `retiring` was still there, and neither the manual nor the program named it.

**Fix.** Both name it. Deleting `retiring` at the end of a retirement was rejected, since nodes that have retired already have both files.

**Test.** `TestTheAdviceForARetiredNodeEndsItsRetirement` deletes whatever the error names.
