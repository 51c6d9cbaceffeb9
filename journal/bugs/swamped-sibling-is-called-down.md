# A sibling with a long queue was called down, and an overload outlasted 10 s

**Partly fixed.** **Found by** the simulator, in load seeds 4080 and 65720. Both have two nodes to an operator, which save 100 or 200 notes a second each.

**Cause.** Forwarded notes reach their holder as mail, past its admission, and nothing paces the node that forwards them. In a burst the holder's mail is seconds long, and probes wait in it too.
So it was taken to hang while it was saving notes. Hundreds were answered as in doubt, their receipts were dropped, and all came again. In seed 4080 that was 435 notes within 2 s.

**Fix.** A sibling that sends receipts does not hang. Seed 4080 then recovered in 7.8 s. Of 28 such loads, only those in which a sibling had been given up changed.

**Test.** `TestASiblingThatStillSavesNotesIsNotTakenToHang`, with a break.

**Left.** In seed 65720 five wallets send requests of up to 90 notes, each half a second of work at the forwarder, again at the holder, and as much when it is declined. The holder then sends no receipt for over a second.
`known_test.go` lists such seeds, which are expected to fail. The cure is to pace forwarded calls in the forwarder's admission queue, for each sibling apart, so that a slow one holds up no other.

**What failed.** Declining notes for a sibling whose oldest had waited 450 ms. The mean recovery of those loads stayed at 6.1 s, since a note that is declined after admission costs about as much as one that is forwarded.

**Cost.** A sibling is found to hang no sooner than 600 ms after its last receipt.
