# Only the operators say "saved"

**Problem.** After operators resumed from old disks, `fate` called a lost direct note `waiting`, and its repeat `saved`. In an outage a folder answered for a lost payment too.
A sender could ask only whether its note was consumed, so clients inferred the rest from their folders, and each fix patched one more folder or store.

**Rule.** Folders and stores are caches. `Search` asks whether a majority holds a note, `fate` prints that, and a repeat that gets no answer is in doubt.
A payment's repeat still asks only whether the chain has the folder's last transition, which one read tells for any number of ids.
That proves nothing of a folder that an earlier release used after a loss, so such a one is compared with the chain before its first repeat. Its inherited ids are thrown away and read
again, and its events must have the chain's hashes. An event that was trimmed cannot be compared.

**A wrong guess.** A lost direct note was at first simply sent again. But its id's record is lost with it, and another folder may have sent that id since, as a note with another time.
A deposit of 700 was credited twice. Now a folder sends only the note that the record names. Its own counts if the operators have it, and otherwise gives way.
If the record has other terms, the repeat stays in doubt, since one operator may still hold the note.

## Finding a note by its id

Nothing indexed waiting notes by id, and one mailbox may have 3 million. None of the rejected options was built.

| Option | Why not, or why |
| --- | --- |
| An index of all ids | Every note at every node would pay for a rare question. |
| The note's position in its receipt | Payers get no receipt, stored receipts have no position, and a position cannot show that a note is absent. |
| Send the note again | It answers a repeat, but `fate` must not write, and each repeat would add a copy to a full mailbox. |
| Read the mailbox each time | The wallet page polls, and its notes wait in just those large mailboxes. |
| Skip by the time in the id | That is the sender's clock, and a few wrong ones widen every range. |
| Read it once, and keep 4 bytes of each id | Chosen. It costs nothing until someone asks, and 12 MB for 3 million notes. A later search reads one span of up to 256 KiB, and the newest. |

The first search of a large mailbox is charged to its token like any long read. It ends as busy after 3 s, and its repeat goes on from the outline. Its time at 3 million notes was not measured.

**A payment may be in no mailbox yet,** as when that is full. So a search can also name the paying transition, whose undelivered outputs the operators hold. The client
asks the mailbox, the payer and the mailbox again, since the note may move between two questions.

**Tests.** The simulator's oracle takes "held" as a receipt, and holds each answer to what was true when the call arrived. Three deliberate breaks are caught: no barrier for notes, none for commits,
and vouching for a copy on one disk.

**What remains.** A recovery can keep a transition and lose a note that it had delivered. `fate` says so. A repeat still says `saved`, since the debit stands and no operator has the note to send again.
`knownbugs/cases/operator/repeat-calls-a-lost-note-saved.sh` shows it with two nodes at each operator, where a chain and a mailbox can be on different disks. It stays open:

| Option | Why not |
| --- | --- |
| Each repeat searches for its note | A batch of repeats now costs one read. It would cost up to three searches for each id, and a read of each large mailbox, just when a standby has taken over. And another folder does not know which desks a wallet's payment went through. |
| Search only after a recovery | Clients are not told of one, and three restored disks can resume without one. |
| The chain keeps its outputs until they are consumed, and delivers them again | That would bring the money back too. But every payment would be stored twice while it waits, and each consumption would have to reach its payer's shard. |

None was built or measured. It takes the loss of three operators' disks, which no promise covers, and the runbook has senders ask `fate` afterwards.
