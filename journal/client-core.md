# The client's state machines, and its side of overload

## The problem

The client decided between refused and in doubt on real clocks and sockets, so the simulator ran a stand-in, and [missed a wedged chain](rival-writers.md).
It had one retry policy for notes and reads, with five reasons to send again, and another for transitions. Both took "overloaded" for a fault of one operator.

## The shape

`internal/clientcore` has three packages without I/O. `retry` is the policy: one function from a situation to an action. `pool` picks, dials and retries.
`writer` claims, sends the pipeline and decides outcomes, and asks a host for what a transition holds. The library and `sim/desk` are its two hosts.
So the rules about money and the state folder are still outside the simulator.

## What the simulator found

| fault | how it showed | cure |
| --- | --- | --- |
| A request went from a gate to another operator's pick and back, in one step, for ever. This was new. | About one seed in eight never ended. | A gate sends its requests away at most every 100 ms. |
| A client went back and forth between two operators that were cut off. Each was forgiven after 1 s, and the other took longer than that to decline. | `no progress`, in 1 of 6,000 seeds | An operator is shunned for as long as it takes to fail at every other that may be down. |
| A standby refused a key and wrote nothing. The old folder was then opened, and sent its stored transition, which paid that key. | `false refusal`, in a scenario written on suspicion. 400 seeds do not find it. | A writer commits a transition before it first refuses a key. |

The last cure had a fault of its own. With full disks the empty transition was rejected, and took the notes behind it along each time, so a test hung in about one run of 12.
It is now left out while disks are full, and the key stays in doubt. A chain that has not begun gets no empty transition, since its key could then never join an account.
The oracle excused a false refusal there, and a scenario showed one once it no longer did. So there the old folder gives way: its claim settles that its stored
transition has not committed, and it drops the keyed payments that nobody has asked for again. Doing that on every chain would make the empty transition needless,
but a desk that restarts would then no longer finish what it had signed.

## Overload

All runs below were on a 32-core machine with a load average of 30 to 110 from other work. One build could differ by a factor of two between runs, so only large differences count.

**Gates.** One "busy" shuts a gate for that kind of request and halves a window. In the model of `TestAClientOffersABusyOperatorLittleMoreThanItTakes`,
6,000 notes come at three times the operator's rate:

| | notes offered | requests |
| --- | --- | --- |
| The window grows by one for each note served, and answers take a fixed time | 21,316 | 348 |
| It grows by an eighth, and answers wait in the queue | 8,221 | 896 |
| **chosen**: also one request at a time while the operator is busy, oldest first | 7,758 | 556 |

The first row is of another model too, so it does not show the window's gain alone. Before the last row, a run of `far-apart` that was overloaded throughout had 3,905 notes
time out while others were saved, and up to 2,700 dials a second. Refused notes went to the back of their gate, and a client that left a busy operator dialled a third.
A busy client now dials once in 10 s. The one run on real nodes after that change was starved before its overload began, and shows nothing.

**The spacing of transitions.** The first design kept them 5 ms apart, and halved the pipeline only on "busy" (`02fcae7`). But a node shares its time fairly,
so it says that only to its heaviest desks. The others went on making 3,000 transitions a second in all. With a spacing that grows once commits queue for 25 ms, they made about 850.
`overload.json` for 22 s, on 2 cores a node, with the overload from 4 to 10 s:

| spacing | ack p99 | refusals | p99 of the last second |
| --- | --- | --- | --- |
| 5 ms until told "busy" | 16.6 s, 16.0 s | 360,000, 288,000 | 4.3 s, 2.3 s |
| **chosen**: grows with the queue (`dd6b242`) | 8.6 s, 7.9 s | 169,000, 168,000 | 0.16 s, 0.12 s |

Every note was saved in all four. A later run of the chosen spacing, with other changes, gave 12.7 s, 262,000 and 0.05 s.

**A burst lost its connections.** Of a million notes from 32 clients, up to 47,716 ended in doubt with "the connection was lost". Each note was posted by itself, and
each refusal counted as 1 KiB of unread replies, so about 190,000 of them would fill the room of all clients together. After that the node closed any connection with 64 KiB unread.
A test that reads late showed such a close on one connection. Declining more could not help, as the refusals were what filled the room. The node now stops reading
a connection at a third of the room, for up to 10 s, and a refusal counts as 288 bytes. That test's 262,144 requests are all answered. The million was not run again.

**Busy or silent.** A request that timed out was called busy whenever the client had once run 200 ms late, even if no operator had said a word. That guess is now in
`Trouble`, so writers share it, and a client's own delay excuses only a silence of up to four times that delay, on top of half the timeout.

## Patience

It is now kept for each operator. By itself that made the "starved" case of `TestHedging` worse, at 4.2 to 4.7% extra attempts, because each operator had to teach the same lesson.
A ping that is answered late, but within a second, now teaches all of them: 2.6 to 3.3%. With two frozen operators the worst note takes 53 to 60 ms, as before.
It took 85 ms when a new client waited 2 s for its first spare connection, so only later spares are spread out that far.

`TestAPatientClientLeavesStalledOperatorsInTime` failed until an operator that is left for stalling was shunned too. Its slowest note now takes 2.6 s, against 4.3.

## Slow and dead lines

A page that takes a second to arrive holds up the answer to a ping, so the client counts any bytes of a frame as a sign of life. With that and pages that fit,
20,000 notes (7.6 MB by their own measure) drained from real nodes through a 1 Mbit/s throttle in 54 s, on two connections. Before, none came at 4 Mbit/s.

A silent connection is replaced, not closed, since it may only be clogged by an upload. After each of five cuts of all its links, a desk paid within 0.7 s.

## A desk that pays 20,000 notes a second

In `pay-run` the busiest desk was the limit. For 1,024 payments it spent about 14 ms booking, 26 ms sealing and 9 ms writing, one after another.

| change | effect |
| --- | --- |
| A 64 MiB cache for the state folder. The memtables took all of Pebble's default, so each look-up read the indexes from disk. | 1.0 s of CPU in look-ups for 60,000 payments fell to 0.5 s. |
| Drafting the next transition while the last is written | The best of four runs rose from 32,000 to 39,000 payments a second. |
| Reading the payees' records on all cores | The best rose to 46,000. |

The worst runs were 23,000, 16,000 and 15,000, so the last two gains are not established. Sealing, at 160 µs of CPU a note, is what is left.
Its key agreement could be done while a payment waits, but the HPKE library does not offer that step apart.
