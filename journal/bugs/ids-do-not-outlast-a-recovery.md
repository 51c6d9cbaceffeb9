# After a recovery, a message's id and a refused id were paid

**Found by.** A model that tested the fixes of the ids on real processes.

**How it showed.** After `desk recover`, the desk paid under the id of a message that its first key had sent, and under an id that was refused before that key joined its account.

**Cause.** Both are recorded beside the chain, where a thief of the first key can write for ever. So a replacement key's payments read none of those records.

**Fix.** A recovery looks whether the replaced key had to record its ids one by one. If so the new key does too, and reads the first key's record of each id that the chain
has not paid. That record can only stop a payment, and never says that one was made. A desk that had reserved all its ids reads nothing, as before. (`client/messages.go`)

**Tests.** `TestAMessagesIDPaysNothingAfterAnyNumberOfRecoveries` and `TestAnIDThatWasRefusedBeforeItsKeyJoinedStaysRefusedAfterARecovery`.
`TestAReplacedKeyUsesUpNoIDOfADeskThatKeptThemAll` guards the other side.

**Rejected.** Heeding only records from before the recovery. Nothing dates a side chain's transition, and side chains cannot be listed. A list that senders keep would cost
a bank one more contended write for each note, and would lack all that is stored already.

**Cost.** Such a desk takes a read and a write more for each payment under an id of its own. A thief of its first key can have ids that it guesses rejected, as it could
before the recovery by refusing them in the chain. A desk that an earlier release recovered stays as it is, unless its folder holds the message.
