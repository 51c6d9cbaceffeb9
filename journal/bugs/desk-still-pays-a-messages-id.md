# A desk still paid under the id of an earlier release's message

**Found by.** A model that tested the fixes of the ids on real processes.

**How it showed.** An earlier release sent a message under an id with a desk's key. After the upgrade the desk's API paid under the same id. The payment was made once, but the id had two notes.
The same happened [after a recovery](ids-do-not-outlast-a-recovery.md).

**Cause.** That release recorded the one id, and left the desk's reservation of all ids standing. Such a desk reads no record of single ids.

**Fix.** Before a desk relies on that reservation, it looks in the outbox of its own state folder. If that holds such a message, it ends the reservation for every folder.

**Test.** `TestADeskPaysUnderNoIDOfAMessageThatAnEarlierReleaseSentFromItsFolder`.

**What is left, and why.** A message that the earlier release sent from a folder on which the desk never runs. Its only trace at the operators is a side chain whose key is a digest
of the id, so it can be found only by asking for that id. Every desk would have to ask before every payment, since nothing tells which desks had such messages. On five nodes in one process, 5,000
payments took 0.9 s, 5,000 such reads 1.0 s more, and the payments with a record each 5.3 s. That was not worth it for a payment that is made once, as asked. Sending one more
message with an id, with this release, has the desk ask. A Go program that runs a desk's writer and does not announce it still learns of a first message only at its next start.

**Cost.** A desk reads its outbox once at each start. One that had sent such a message takes one more write for each payment.
