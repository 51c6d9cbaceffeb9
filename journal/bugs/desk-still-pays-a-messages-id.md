# A desk still paid under the id of an earlier release's message

**Found by.** A model that tested the fixes of the ids on real processes.

**How it showed.** An earlier release sent a message under an id with a desk's key. After the upgrade the desk's API paid under the same id. The payment was made once, but the id had two notes.
The same happened [after a recovery](ids-do-not-outlast-a-recovery.md).

**Cause.** That release recorded the one id, and left the desk's reservation of all ids standing. Such a desk reads no record of single ids.

**Fix.** Before a desk relies on that reservation, it looks in the outbox of its own state folder. If that holds such a message, it ends the reservation for every folder.

**Test.** `TestADeskPaysUnderNoIDOfAMessageThatAnEarlierReleaseSentFromItsFolder`.

**Cost.** A desk reads its outbox once at each start. One that had sent such a message takes one more write for each payment.

## What is left

A message that the earlier release sent from a folder on which the desk never runs. `knownbugs/cases/ids/desk-still-pays-a-messages-id.sh` shows it. The payment is made once, as asked, and no money is lost.

That release wrote nothing for a message but a side chain whose key is a digest of the id. Nobody can list those or tell whose they are, so a desk finds one only by asking for that id, and cannot know that it has none.
So any fix has every desk ask before every payment with an id, for good.

**That was tried, and undone.** With up to 1,024 such reads at once, the case passed. But the reads count against the desk's token, which then pays about half as much. On five nodes in one process, in two runs each:

| | without the read | with it |
| --- | --- | --- |
| 4,000 payments at once, with a token of 1,000 a second and a timeout of 5 s | all saved | 1,721 and 1,880 in doubt |
| 10,000 payments, with no limit | 0.7 s | 1.3 s |

So a pay run that works today would fail at every desk, which is worse than the bug. A desk that did send such messages can choose that cost: one more message with an id, from this release, has it ask from then on.
A Go program that runs a desk's writer and does not announce it learns of that only at its next start.
