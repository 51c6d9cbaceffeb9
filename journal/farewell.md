# A removal names the leaver's head

**Problem.** `account apply` checked that a desk was empty, and then submitted the amendment to another chain. Another program with the same key could take money in between, and
it was lost with the desk. To narrow that, `apply` had the desk say that it was leaving, and sent its records to an heir for good. If another change then came first,
the desk stayed a member that took no payments.

| option | verdict |
| --- | --- |
| The amendment names a head, and the account's shard asks the desk's shard whether that is still its head. | The answer is old when it arrives. The race remains. |
| Close the chain first, and then amend. | A superseded change leaves a closed desk that is a member. |
| A final transition with a deadline | It rests on clocks, and an amendment in doubt has no deadline. |
| A final transition holds until the account's next version. | Chosen. That version is decided once. Either it removes the desk, which has not moved, or it is the proof that sets the desk free. |

Each side checks only a certificate, so no shard asks another. Only the last was built.

- **A final chain may still commit,** if it consumes and pays nothing. Otherwise a thief could keep the recovery key out. A thief can still make a desk stand still until the next change.
- **The pause stays.** The last look for direct notes needs operators to know of the leaving, and its result may be no. So it comes before the final transition, and
  can be undone. Nothing rests on it any more, so any other writer ends it.
- **A bequest is a copy.** Sending the records after the amendment would race with the closing, which any member may ask for. So they go out with the final transition, and name the version.
  The heir leaves the note waiting until that version exists, and adopts it only if that removed the desk.
- **Running desks close a removed desk's chain,** so a command that dies after the amendment leaves no wallet without its heir.
- An amendment with no farewell abandons its desks. All stored ones are of that form, so they stay valid.

**What is left.** A desk whose amendment can never commit, as when a signer has replaced its key, stands still until it gets new signatures or any other change is applied.
Nobody can show that an amendment in doubt will never commit, except by committing another.

**The 6 s of the last look stay.** They serve a desk that reaches fewer than three operators. A fetch through one operator shows what some majority holds, but that majority need not have heard
of the leaving, and the final transition does not change that. Ending it needs each answer to a fetch's survey to say so. If the clocks fail, a direct note gets a receipt and is never consumed. It has debited nobody.
