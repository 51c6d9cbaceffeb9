# Go's `Outbox.Send` claimed nothing

**Found by** a model testing the clients. Wages were recalled from a wallet that had sent a note.

**Cause.** Only the command left the sign of use.

**Fix.** The outbox does.

**Test.** `TestSendingANoteClaimsAWalletsMoney`.

**Cost.** One more write after a key's first note in each process.
