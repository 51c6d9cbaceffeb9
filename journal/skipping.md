# Skipping a chain's past

## The problem

A replica had to fetch every transition of a chain before it could vote on the next. So a wiped node's time to vote grew with the network's age, and
[payments stopped](bugs/needed-slow-operator-stops-payments.md) when the majority came to need an operator that was far behind. [Protocol](../docs/internals/protocol.md#old-history) has the rules.

## Three designs

The first had two mechanisms. A catch-up would copy the hot state. A laggard would vote on a tail that hung past a hole, keep any number of earlier fragments, even
uncertified ones, and serve those by number, to be verified backwards. It could not lead or serve the chain meanwhile. That is a new kind of log, which every rule of the agreement would have to know. It was not built.

In the second, a late page comes with a **base**, and the replica then stands as if it had learned every transition, archived the skipped ones, and lost those packs. That state existed already, with its rules
and its tests. It could skip only from an empty tail. [An attack](#what-an-attack-found) showed that both shortcuts break the fifth promise.

The third keeps the base, and takes back from the first what the shortcuts had left out.

| first | second | as built | why |
| --- | --- | --- | --- |
| Keep an uncertified tail beside the hole. | Skip only from an empty tail. | Set the tail aside, outside the log. | Only the fetching of the past needs it. The agreement never waits for that. |
| The hole is filled by ordinary pages. | It is owed to the archive. | What the sender's store had is owed to the store, as a **gap**. | Nothing recent may depend on an archive. |
| Any laggard skips. | One that is 1,024 transitions behind. | Hot history is skipped only by a voter that a term needs. | Any other has time to fetch it, and a debt makes its reads fail. |
| The base rides in `Accept`. | It rides in a page. | The same | Catch-up, repair, promises and moves all use pages, so all four gain. |
| Copy the spent pages. | Copy the newest 256 ids, and raise the horizon to the first of them. | That for a gap, until it is filled. For dropped history, raise it only past that history's own ids. | Two hours of the peak are 9 GB of ids. |
| A replica with a hole does not lead or serve. | It does both, above its horizon. | The same | Otherwise three survivors with holes would stop the chain. |
| An heir votes, and its source waits to erase. | The heir waits to take over, too. | The same | All operators move a shard in turn, so all five heirs could owe the same past at once. |

## The argument

**1. Agreement.** A skip changes the promise, the tail's term and number, and the certificate just as learning that certificate with all its entries would. Those are all that a promise or a vote reports,
and a new term needs only entries past the certificate. A tail that reaches the page is not skipped at all. Any other ends before it, or differs from a certified log, so its term is no later than the certificate's,
and learning would have replaced it too. So every run with skips is a run without them, to the agreement.

**2. A committed transition stays on a majority.** Take the first certificate that covers it. Its voters cannot have skipped it, since a skip needs a certificate past what it skips. So they stored it.
It leaves a tail only for a log of a later term, which has it too, or by being set aside. What is committed or set aside stays in the store until the certified transition of that number
has replaced it, or the archive is whole. A wiped replica that skips has not restored its copy, and so counts as a lost disk until it owes nothing. A laggard that skips has lost nothing.

**3. Any majority can go on.** Each replica has its own head and tail, and can give a base for all before them. Each can take one, whatever it holds. So all come to the highest log among them, with no past at all.

**4. Any majority can restore the past.** Each fetches oldest first. Let n be the first number that no survivor has certified, and m the first after it that one has, say Y.
By 2, some survivor Z holds m − 1 in a tail, which by 3 it commits or sets aside. That tail began right after a transition that Z has certified, so at n or before, and by the hash links Z holds all from n to m − 1.
When Z asks Y for n, it says how many it has set aside, and Y gives the block from m. That joins on, so Z has it all certified, and gives it to the others.

**5. No duplicate is missed.** A spent id is in the spent set, or is below the gap's horizon, or is below the archive's horizon and was consumed up to `Searched`. A base has every id from its horizon on, which is at least its sender's,
or else above every id of what it skips. While there is a gap, nothing below its horizon is known, and no search helps. Each block of it brings its ids, and the horizon goes only with the last.
A debt to the archive raises `Searched` to the hole's end, which voids earlier searches. That hole spans all ranks, so every search fails until it is filled. A term's owner appends nothing that it does not know.

**6. No payment or kept note is lost.** The base has the outputs that its sender has not seen delivered, also those of a tail that is set aside, and ends before the first transition whose notes its sender keeps.
It has no id that was consumed after its end, or a sweep would delete that note early.

**7. A vote without the notes.** A replica that lags, and lacks a transition's notes, takes the owner's word for them and for the marks. It still checks the signature, the link, the keys and its spent set.
It could always take a tail from a page unchecked, so this saves a round trip and a second copy, and gives a liar nothing new. A kept note is on a majority before any fetch gives it, whoever votes.

These are the places to attack:

- The fourth argument assumes that the survivors have lost no disk since the commit. Otherwise the chain goes on, but notes from before the skip wait for a fourth operator.
- A replica that owes a past must still be able to give a base, or nobody can catch up from it. One that does not fit is not given: over 65,536 ids dated in the future, 16 MiB of waiting outputs, or 64 MiB of transitions to read for it.
- A skip can come between any two steps of a pass, a merge of ids, a mending or a refill. A gap can become a debt to the archive, or spread to a replica that catches up from its holder.
- A shard can move, or its node be replaced, while it has a gap.

## What was checked

`internal/sim/model` visits every state of a small model of the first four arguments. If a skip drops the tail or what was committed, it finds a lost entry. If a skip waits for an empty tail, it finds the stuck majority
that the attack found. Without the block past a hole it finds a past that is never restored.
The largest have 1,521,189 states (three replicas, two terms, three entries) and 598,796 (five, one, three). Three terms, or two with five replicas, did not end in 40 s with the second design, and were not run again.

The simulator runs the rules of real nodes, with smaller sizes. Its oracle fails a node that deletes a transition which its own vote committed. Of 3,000 seeds, 1,443 sent a base for dropped history, but only 79 one for hot history.
So 2,000 seeds also ran on a throwaway build in which every laggard skips. 874 of them did, and all passed.

## The second design on real processes

These are single runs on four cores of a busy machine, with five nodes and the load on them, and no violation.

| aged.json with 2,000 wallets and 400 notes a second | history | before | after |
| --- | --- | --- | --- |
| A wiped operator votes after | 20,000 payments | 1.15 s | 0.78 s |
| | 200,000 | 3.90 s | 1.20 s |
| A killed one | 20,000 | 0.54 s | 0.87 s |
| | 200,000 | 0.93 s | 1.12 s |

The next runs have two more rules, which the third design has: a needed laggard skips to the head from 17 transitions behind, and votes without the notes.

| the longest stall | before | after |
| --- | --- | --- |
| Two disks of 1 MiB/s fall behind for 36 s at 3,000 notes a second. The load drops to 200, and a healthy operator is cut off for 15 s. | 16.0 s | 3.4 s |
| ailing-needed.json at an eighth of its rates, with a disk of 1 MiB/s | 5.7 s | 5.7 and 6.9 s |
| The same, and a peer that is not needed is left out once it owes twice its credit and is 300 ms late | | 7.6 s |
| The same as the second, with a peer's pages held to 300 ms of what it finished in the last 2 s | | 7.0 and 5.0 s |

Neither bound gained anything, so neither is in. No rule of flow control became needless.

**A wrong guess** was that the past is what stops ailing-needed.json. A throwaway build logged every page for a needed voter, and every call that a chain answered. Nearly all bases left within 2.5 s of the cut, at about 10 KB each.
In the longest stalls no call of that desk was at any chain, and the next that came was committed within a second. So the time goes before the chain: the load is above what the ailing majority can save, nodes declined
over 17,000 calls as overloaded, and desks wait for admission or in their own pauses. Which of those two was not traced. The slow disk also answers in bursts, with pauses of 3 s and more, which no bound on bytes shortened.

## What an attack found

A language model that had not written the second design tried it on real processes.

- Five operators that replaced their disks in turn, each waiting for `node ready`, lost a chain's history for good. That command now also waits until nothing is owed.
- A chain stopped with three voters. One had a tail and so could not skip, and the other two had skipped all that would settle it.
- With every archive down, restarts in turn made all five skip, and a note that was 26 s old could be fetched nowhere.

For a while real nodes then skipped only what their peer's store had dropped, while the simulator still skipped everything. That hid a third fault. The horizon of such a base was still the last few seconds,
and making it read the hot history from its start, which for a busy desk is more than a base may read.

A wiped node is never needed, since it catches up from a majority. So it copies all hot history before it votes, and the gain in aged.json above is given up.

## Limits

- A base cannot pass a transition whose notes are kept. A desk whose software is far behind with them gains little.
- A chain that has consumed an id dated in the future still gives a wiped replica a horizon of the last few seconds. Notes from before its catch-up then need its archive.
- History is fetched oldest first, one block of a chain for each round trip, so a year of a busy desk takes days.
- If three operators lose their disks, what the other two had skipped and not yet fetched is gone, though the chain goes on.
- A move copies its history after all if the heir restarts while it owes.
