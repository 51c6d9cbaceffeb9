# A refused id was paid by another folder

**Found by** the models that tested the desks and the TypeScript client, and by reading the project's own records.

**How it showed.** A desk refused an overdraft, and its standby later paid the same id. `settle()` paid what the commands had refused, after the
user had paid again under a new id. A repeat of a saved note was called refused, if the same process had drawn its id. A drawn id made two
different notes from two folders, and so did a message's id across `desk recover`.

**Cause.** "Refused" was each client's own deduction, stored in its own folder. An id counted as new if the process had drawn it, though any
store might have used it. A drawn id said nothing of its terms. Records of ids hung on the signer, which a recovery replaces.

**Fix.** One rule: refused means that the operators hold a refusal, or that the call drew the id itself. All else is in doubt.

- A payment's refusal is a payout with no note, in the key's chain. Its digest is flipped, so an older program calls the id reused, and never saved.
- A chain that has not begun must stay so. There the refusal follows the id's record, and a new claim confirms it.
- A direct note's second record is either the first sender's refusal or a later sender's copy, whichever comes first.
- A call that drew its id and is refused gives out a void id, which every client refuses.
- An id that `send` draws carries a tag of its terms. One from `NewID` gets a record.
- A refusal that only an older folder knows is never paid there, and is repeated only once the chain has it. Nothing bars a carry-over, whose id nobody can change.
- Direct notes' records hang on the desk's first key.

**Tests.** `client/refuse_test.go`, `TestNoFolderPaysTheIDThatARefusedRunPrinted`, and in the simulator `TestAFencedWriterCannotSetAsideWhatItsSuccessorPaid`.

**Wrong guesses.** A refused run first printed no id at all, which broke scripts that repeat what is printed. Beginning the chain with the
refusal would have been simpler, but bars the key from every account.

A model that tested this fix found four more. A refusal did not mark a new wallet's chain as one whose changes must be read, so a second device paid the id.
An upgraded outbox published its old refusal of a note that another folder had delivered, so that is
in doubt until the note is consumed. A desk's old refusals never reached the chain, so a desk publishes them once. A replacement key's
rejected message left a record that hid a paid id. The last four tests of `client/refuse_test.go` show these.

**Cost.** A refusal takes a commit. A payment that a busy writer or full disks leave unpaid is in doubt, not refused. So is a note under a
drawn id that the caller passes in. The first repeat of a named direct note takes one more write, and so does a note under the package's `NewID`.
A key that was refused before it joined an account records its ids one by one afterwards. A thief of a desk's first key can use up the ids of its messages.

**Left.** A replacement key's payments read none of the first key's records, which a thief can write. So they can take the id of an earlier message, or one that
was refused before the key joined. A wallet's old refusal reaches the chain only at its folder's next `receive` or `pay --id`. A refused payment under an id from `NewPayID` begins its key's chain, since its payer reads no record. The last release does not take the second
record before a repeat, so a direct note's refusal binds only upgraded clients.
