# Small wrong answers of a desk

**Found by** a model that tested the desks.

**How it showed.** A bookmark that was moved back got 200, though operators had let go of those notes. A lookup at a stopping desk got 500.
`fate` called an id that a desk had refused unused. A refusal could give "the note was admitted" as its reason, which was the answer to another note.

**Cause.** Nothing compared the bookmark with the last. A closed writer counted as a failed one. The refusal was only in the writer's folder.

**Fix.** The bookmark never moves back, and the answer has the one that stands. That is no error, since a standby lists a few handled events
again. The lookup gets 503. `fate` finds the refusal in the chain. A refusal never borrows an answer that says "in doubt".

**Tests.** `TestADeskSaysThatItAwaitsTheBookmark`, `TestNoFolderPaysWhatAnotherRefused` and `TestARefusalDoesNotSayThatItsNoteWasAdmitted`. The 503 has none.

**Cost.** Software cannot use the bookmark to read events again. It asks for them with `after`.
