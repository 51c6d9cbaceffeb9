# `save receipt` denied a note that another folder had sent

**Found by** a model checking a record of requests against the promises. 31ef0d4c has it too.

**How it showed.** It said "no note was sent" of a saved deposit.

**Cause.** It asked only its own folder.

**Fix.** It asks the operators before it says that. If they know the id, it says how to get the receipt.

**Test.** `TestAFolderWithNoReceiptDoesNotDenyTheNote`.

**What that missed.** A model testing the desk got the same denial for an id that `send` had drawn, of which operators keep no record. `fate` gave it too.
`Find` now says that only the sending folder knows. The error is still `ErrUnknownKey`. `TestAnotherFolderDoesNotDenyANoteWhoseIDWasDrawn` shows it.
