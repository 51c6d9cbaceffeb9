# A client on a long line behind a proxy closed its own connections

**Found by** `TestADeskThatStartsOnASlowLineKnowsOfANewBank`, which failed in 5 of 80 runs on a busy machine: a payment was refused after 60 s, with all operators up.

**Cause.** Until it has timed a write, a client knows its line only from a dial's first step. A proxy accepts that at once, so a ping was overdue after 80 ms of the 1.2 s that it needed.
The client dialled others, and to make room closed the "dead" connection that had its request. Whether an answer ever got through was a matter of timing.

**Fix.** A connection is not closed for room until its ping has waited twice as long as its fastest exchange, and at most 2 s. Requests still go to other operators as soon as before.
Then 80 of 80 runs passed, in 7 to 10 s. `TestAClientBehindAProxyKeepsTheSocketsOfALongLine` shows it without a clock: reads took 4 to 9 s on that line.

**Tried first.** Allowing the handshake's time alone failed `TestAClientFindsTheLiveOperatorsWithinItsSockets`. One slow handshake then delayed every later failover of a client with few sockets.
