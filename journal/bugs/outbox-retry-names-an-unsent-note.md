# `outbox retry` named a note that never left

**Found by.** A model that tested the clients on real processes.

**How it showed.** `send --id` ended in doubt in one folder, and was repeated in another. `outbox retry` in the first then printed `saved` with the id of a note that nobody has. Only one note was delivered.

**Cause.** The retry rightly took up the note that the id's record names. The command copied only its outcome into the line that it had listed before.

**Fix.** It copies the note's id too. `send`, `Outbox.Retry` and the TypeScript client already named the right note.

**Test.** `TestARetryNamesTheNoteThatAnotherFolderSent`.

**Cost.** None.
