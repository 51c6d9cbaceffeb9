# `save receipt` denied a note that another folder had sent

**Found by** a model checking a record of requests against the promises. 31ef0d4c has it too.

**How it showed.** It said "no note was sent" of a saved deposit.

**Cause.** It asked only its own folder.

**Fix.** It asks the operators before it says that. If they know the id, it says how to get the receipt.

**Test.** `TestAFolderWithNoReceiptDoesNotDenyTheNote`.
