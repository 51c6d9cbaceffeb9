# Payments filled disks that were under their floor

**Found by** a model that tested the disks. With three operators under the floor, direct notes were declined. But a desk went on paying through the other two, until the three had no byte left and the network stopped.

**Cause.** A chain's owner looked only at its own disk. And a full replica stored every transition, whoever had admitted it.

**Fix.** The rules of room are in one place, `lane/room.go`, and hold for notes, chains and accounts alike.

- No operator takes on a write that adds to the disks unless a majority has room for it.
- A full replica that the majority can spare follows only the chains whose notes it holds, since only those can free room.
  It skims the peers' feeds for them with a cursor that is never saved and never counts for a catch-up. Once there is room, it reads on from its saved mark.
- Once it has left something out, it sends callers to the other operators at once.

**Tests.** In `internal/sim/traps/floor_test.go`: `TestNoOperatorTakesPaymentsWhileAMajorityIsFull`, `TestAFullDiskThatIsNotNeededStoresNeitherNotesNorHistory`,
`TestAFullDiskLearnsOfWhatWasConsumedWhileItWasDown` and `TestACatchUpThatLeftChainsOutNeverVotes`.

**What failed.** A first version declined every call at a full replica. That turned away consumers whom a level replica could serve.
To count `DiskFull` like a full mailbox was rejected: the stand-ins would then leave a payment to an owner whose own disk is low.

**Cost.** Payments stop when notes do. If a third operator fails, a full one takes a second or two to see that it is needed, and must then fetch each chain that it votes on.
A chain that keeps a note on a full disk and goes on writing still adds its history there.
