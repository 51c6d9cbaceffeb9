# A direct note that was saved as its desk closed was never consumed

**Found by.** The model that fixed [the rest of this bug](direct-note-to-a-leaver-is-never-consumed.md), by reading. The simulator then showed it.

**How it showed.** A replica that had not heard that a desk was leaving admitted a deposit after the desk's last look at its mailbox. The sender got a receipt, and nobody ever read the note.

**Cause.** Only the admitting replica judged the note. The others signed for whatever they had stored, and forgot the leaving when they restarted.

**Fix.** A signer that knows of the leaving objects to the note, which then gets no receipt. The rest of its batch does. Replicas keep their list of leaving desks on disk.
The last look asks a majority one by one, each first whether it knows of the leaving, and then for the mailbox. Any three signers include one of those. It signed before
it was asked, and showed the note, or it objects. (`internal/protocol/lane/late.go`, `client/lastlook.go`)

**Tests.** `TestADirectNoteAfterItsDesksLastLookGetsNoReceipt` in the simulator's traps, which fails without the objection and without the list. `TestADeskLeavesWhileTwoOperatorsAreDown` guards the look.

**Wrong guess.** That an ordinary read after the commit would do. The replicas that know and those that are read are two majorities, and the signers can avoid the one replica that those share.

**A fault of the first fix.** A model that tested it found that a desk which reached only two operators could never leave. So a vote for the leaving is enough for an objection, and such a desk
waits 6 s, twice as long as an operator tries for a receipt, and then looks once. That way rests on the operators' clocks running at about the right speed.
`TestAVoterForADesksLeavingObjectsToADirectNote` and `TestADeskLeavesThoughItReachesOnlyTwoOperators` show it.

**The wait lost a note too.** If the admitting operator's clock stood still through it, and the third signer had not heard of the leaving, the receipt came after the look.
The argument needs a majority that has heard, but not that the desk reaches it. So one operator now asks its peers, and a peer answers only once it has committed the leaving (`LastSurvey`).
The desk reads its mailbox at that operator. Both earlier ways, and the wait, are gone. `TestAStoppedClockGivesNoReceiptForANoteThatTheLastLookMissed` fails if any peer may answer.
`TestALastLookNeedsOnlyOneOfThoseThatVotedForTheLeaving` shows that it waits for no particular operator. It costs one new message between nodes, and a flag in `AskStanding`.

**Rejected.** Not signing for the batch: any desk could then stall other people's notes by leaving and staying in turn. Passing the note to the heir: the key that opens it also signs for the desk.

**Cost.** Such a note is in doubt, and stays so once its desk has closed, with that as the reason. `apply` reads the mailbox at each operator. A shard has one more table, and each signed run costs a look into
a map that is nearly always empty. While nodes are of two releases, an objection to an earlier one's batch leaves all of it in doubt, and an earlier one does not object.
