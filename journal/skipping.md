# Skipping a chain's past

## The problem

A replica had to fetch every transition of a chain before it could vote on the next. So a wiped node's time to vote grew with the network's age, and
[payments stopped](bugs/needed-slow-operator-stops-payments.md) when the majority came to need an operator that was far behind. [Protocol](../docs/protocol.md#old-history) has the rules.

## Two designs

The first design had two mechanisms. A catch-up would copy the hot state. A laggard would vote on a tail that hung past a hole, keep any number of earlier fragments, even
uncertified ones, and serve those by number, to be verified backwards. It could not lead or serve the chain meanwhile. That is a new kind of log, which every rule of the agreement would have to know.

What is built is one mechanism, and adds no kind of log. A late page comes with a **base**, and the replica then stands as if it had learned every transition, archived the
skipped ones, and lost those packs. That state existed already, with its rules and its tests.

| first design | as built | why |
| --- | --- | --- |
| Keep an uncertified tail beside the hole. | Skip only from an empty tail. | The ordinary next page settles a tail, and leaves out the entries that the asker has. |
| Serve fragments, verified backwards. | Give the next certified block after a hole. | Whoever holds the uncertified piece can join that block on, and so certify the piece. |
| The base rides in `Accept`. | It rides in a page. | Catch-up, repair, promises and moves all use pages, so all four gain. |
| Copy the spent pages. | Copy the newest 256 ids and all that are dated in the future, and raise the horizon to the first of them. | Two hours of the peak are 9 GB of ids. |
| A replica with a hole does not lead or serve. | It does both, for all above its horizon. | Otherwise three survivors with holes would stop the chain. |
| An heir votes, and its source waits to erase. | The heir waits to take over, too. | All operators move a shard in turn, so all five heirs could owe the same past at once. |

## The argument

**Agreement.** A skip changes the promise, the tail's term and number, and the certificate just as learning that certificate with all its entries would. Those are all that a promise or a vote reports,
and a new term needs only entries past the certificate. So every run with skips is a run without them, to the agreement.

**A committed transition stays on a majority.** Take the first certificate that covers it. Its voters cannot have skipped it, since a skip needs a certificate past what it skips. So they stored it.
It leaves a tail only for a log of a later term, which has it too. A skip needs an empty tail, and leaves committed transitions in the store until the archive is whole.
A wiped replica that skips has not restored its copy, and so counts as a lost disk until it owes nothing.

**Any majority can go on.** Say X has a tail from n on, and cannot skip. If a survivor has n certified, its page settles some of that tail. If none has, let m be the first number past n that some survivor Y has certified.
Some survivor Z holds m − 1, which must be in its tail. Z has its own last committed transition, so that is before n, and by the hash links Z holds all from n to m − 1. When Z asks Y, Y owes that page and gives
the block from m, which joins on. Z then has it all certified, and gives it to X.

**No duplicate is missed.** A spent id is in the spent set, or is below the horizon and was consumed up to `Searched`. The base has every id from its horizon on, which is at least its sender's. The skip
raises `Searched` to the hole's end, which voids earlier searches. The hole spans all ranks, so every search fails until it is filled. A search that was under way names an earlier last transition, and is void too.

**No payment or kept note is lost.** The base has the outputs that its sender has not seen delivered, and ends before the first transition whose notes its sender keeps. It has no id that was consumed after its end, or a sweep would delete that note early.

**A vote without the notes** is built, and not yet merged. A laggard that lacks a transition's notes takes the owner's word for them and for the marks. It could already take any tail from a page unchecked, so this saves only a round trip and a second copy.

These are the places to attack:

- The third argument assumes that the survivors have lost no disk since the commit, and can read their archives. A replica with an old tail can otherwise wait for a fourth operator.
- A replica that owes a past must still be able to give a base, or nobody can catch up from it. One that does not fit is not given: over 65,536 ids dated in the future, 16 MiB of waiting outputs, or 64 MiB of transitions with kept notes.
- A skip can come between any two steps of a pass, a merge of ids, or a mending.

## What was checked

`internal/sim/model` visits every state of a small model of the first three arguments. Without the empty tail or the remnant it finds a lost entry, and without the block past a hole a stuck majority.
The largest have 1,501,601 states (three replicas, two terms, three entries) and 581,476 (five, one, three). Three terms, or two with five replicas, did not end in 40 s and were not run further.
The simulator's operators skip after one to three transitions, in the four seeds of five that have a hot window. Its oracle fails a node that deletes a transition which its own vote committed.

## On real processes

These are single runs on four cores of a busy machine, with five nodes and the load on them, and no violation.

| aged.json with 2,000 wallets and 400 notes a second | history | before | after |
| --- | --- | --- | --- |
| A wiped operator votes after | 20,000 payments | 1.15 s | 0.78 s |
| | 200,000 | 3.90 s | 1.20 s |
| A killed one | 20,000 | 0.54 s | 0.87 s |
| | 200,000 | 0.93 s | 1.12 s |

The next runs have two more rules, which are not yet merged: a needed laggard skips to the head from 17 transitions behind, and votes without the notes.
10,000 seeds pass with them, but some scenes then miss their goals in new ways, which were not traced.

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

A language model that had not written it tried it on real processes.

- Five operators that replaced their disks in turn, each waiting for `node ready`, lost a chain's history for good. That command now also waits until nothing is owed.
- A chain stopped with three voters, by the first of the places above. That is open. It needs the first design's fragments, so that a replica can set its tail aside.
- With every archive down, restarts in turn made all five skip, and a note that was 26 s old could be fetched nowhere. That is open. A replica whose archive fails should ask for no base while its peer's store has the pages.

So real nodes now skip only what their peer's store has dropped, which is a hot window old unless its disk is low, and `Tiers.SkipsHot` is on only in the simulator. The last two finds then need an absence of over a window.
The figures above were taken with it on. In aged.json nothing has been dropped by the time of the wipe, so no gain is to be expected there now.

## Limits

- A base cannot pass a transition whose notes are kept. A desk whose software is far behind with them gains little.
- A horizon never falls. After a skip, notes that had been waiting since before it need a search of the archive at that replica.
- History is fetched oldest first, one block of a chain for each round trip, so a year of a busy desk takes days.
- If three operators lose their disks, what the other two had skipped and not yet fetched is gone, though the chain goes on.
- A move copies its history after all if the heir restarts while it owes.
