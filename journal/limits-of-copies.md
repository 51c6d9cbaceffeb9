# What no protocol can save

Two known losses were tried again: history that voters owe, and old disks that pass for current. Each attempt found a case that could be fixed. The rest cannot.

## History that voters owe

**Fixed.** A lost store no longer [costs its archive](reusing-packs.md), so history now survives the loss of all five stores in turn, if each part is in some archive. And [no tool](whole-copies.md) counts a voter that owes as a copy.

**Proof for the rest.** While D and E are down, A, B and C must commit, since they are a majority. So a transition can be on their disks alone, for as long as D and E stay down. Let those return, and let the three disks and archives be lost
before a byte has crossed. Nothing then holds the transition. Copying takes time, so every protocol has that moment. If the three are only stopped, nobody can read it until one is back.

| Considered | Why it saves nothing |
| --- | --- |
| A node votes only once it has all history. | The same bytes cross no sooner. Writes would stop for days where now only old reads fail. |
| Fetch the rarest history first. | After one outage, all that is owed is equally rare. |

## Old disks

[Three old disks](old-disks.md) can leave the same bytes as a power cut. That argument holds. But it says nothing of a running node that has the write.

**Fixed.** With durable counters and four or five operators up, each voted after 2 s with no catch-up. If one had been restored with its counter, it and the two that had missed a write were a majority, while a fourth held that write.
[They now merge first](bugs/restored-counter-outvotes-a-running-holder.md).

**Proof for the rest.** Take operators A to E, with D and E down.

| | The power cut | The restore |
| --- | --- | --- |
| 1 | All lose power. | A is imaged, with its counter. |
| 2 | | A, B and C save a payment. All lose power, and A is put back. |
| 3 | A, D and E boot. | A, D and E boot. |

Those three have the same bytes in both, so they act alike. A durable counter exists to resume in the first. So it resumes in the second, without the payment. Only waiting for a fourth operator is safe from such a restore, and nodes with no durable counter do wait.

**Not closed.** Three restored images of one clean stop answer for each other's marks at once. A running fourth outranks them with its first answer, but they need not wait for that. A peer whose own disk is known to be old is not merged either, and a full disk merges nothing.
