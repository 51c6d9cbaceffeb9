# Slow handshakes were dropped and dialled again

**Found by** a run of a real day on separate machines, and then by a model that slowed each node's first answer. 20 visits cost 86 handshakes at 0.5 s, and 160 at 2 s.

**Cause.** A client has three sockets. Once its grace was over, a dial gave its socket to another, although it had reached its node and had a place in that node's queue.

**Fix.** Among any three operators one is up. So while three dials have reached their machines, none gives way. A dial that has reached nothing still does, since the client itself may be cut off from it.

**Test.** `TestANewcomerDropsNoHandshakeWhenAllAreSlow`.

**Cost.** A client whose three dials all meet frozen nodes waits for those dials to time out, which is about 2 s where an operator lists another seed.
