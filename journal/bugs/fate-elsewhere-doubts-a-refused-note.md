# `fate` in another folder called a refused direct note in doubt

**Found by.** A model that tested the clients, as a lead. The test below confirmed it.

**How it showed.** A full mailbox refused a note with an id. Another folder gave its outcome as in doubt, though the operators held the refusal.

**Cause.** `Find` read only the id's last record. That of a refusal looks like that of a repeat, unless it is compared with the first.

**Fix.** `Find` compares them, by the rule that `Send` uses. The TypeScript client does not look a note up by its id.

**Test.** `TestAnotherFolderFindsThatADirectNoteWasRefused`.

**Left.** A note that a replacement key sent still reads as in doubt in another folder, and a repeat settles it. That was reproduced, and kept on purpose: its fate is `unknown` either way,
and the only record of its refusal is on the first key's side chain, where a thief of that key could put one for a note that was saved.

**Cost.** One more read, for an id that was refused or repeated.
