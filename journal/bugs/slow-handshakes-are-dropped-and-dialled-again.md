# Slow handshakes were dropped and dialled again

**Found by** a run of a real day on separate machines, and then by a model that slowed each node's first answer. 20 visits cost 86 handshakes at 0.5 s, and 160 at 2 s.

**Cause.** A client has three sockets. Once its grace was over, a dial gave its socket to another, although it had reached its node and had a place in that node's queue.

**Fix.** Among any three operators one is up. So while three dials have reached their machines, none gives way. A dial that has reached nothing still does, since the client itself may be cut off from it.

That premise was too strong, as a model testing the fix showed: with frozen proxies before three operators that all voted, one send in ten was refused. So after 1 s the other operators are dialled too, on sockets of their own. Only a client that is short of files then drops a handshake.

**Tests.** `TestANewcomerDropsNoHandshakeWhenAllAreSlow`, `TestANewcomerGetsPastAllButOneDoorHanging`.

**Cost.** Getting past three frozen addresses takes about a second longer. Handshakes of over a second take five sockets for a while, and not three. So the first test now allows five dials there, and checks that the first live handshake is the one that ends. At 2 s, 20 visits cost 100 handshakes.

**It does not end the surge.** `visits-surge` ran three times on 32 quiet cores, in turn with 31ef0d4c, with five cores for the nodes. One run of 31ef0d4c did not end within 200 s. The fix did not yet dial the other operators after 1 s.

| | dials a visit | ack p99 at second 78 | purchases' p99 | "busy" replies |
| --- | --- | --- | --- | --- |
| 31ef0d4c | 5.0, 4.5 | 4.2, 2.4 s | 58, 59 s | 650,000, 644,000 |
| with the fix | 5.6, 5.3, 5.1 | 9.2, 6.1, 4.4 s | 63, 61, 58 s | 770,000, 591,000, 558,000 |

So dropped handshakes were not its cause. Each live node's one core was 90% busy over the whole run, and after the surge they saved about 2,100 notes a second against 1,600 offered. At that margin a backlog of 30,000 takes a minute.
The count of dials includes those that the killed operator's machine refuses, which a waiting newcomer repeats and which cost no node anything. That they are most of the five is a guess. What the four "busy" replies to each visit cost is not measured.

[A trace](../surge.md) later found the cause, and showed that guess to be wrong.
