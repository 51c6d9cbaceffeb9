# A node that was cut off took a revoked token

**Found by** a model trying the suspected faults. For up to 2 s after its links returned, the node saved the token's notes.

**Cause.** A serving node heard of a revocation only from its neighbours' next offer.

**Fix.** A client's write already needs fresh answers from a majority, and one of those holds every safe revocation. Each envelope now has the digest of its sender's list,
and an answer counts only once the node holds that list. A write that has waited for the answers has its token checked again, also at the sibling that it was forwarded to.

**Rejected.** To drop a peer's mail until the lists agree would lose votes at every revocation. To decline all waiting writes when the list grows would let a stream of revocations starve an idle node.
So would waiting for equal digests: an answer to a question that was asked after the difference showed is enough.

**Tests.** `TestANodeThatWasCutOffAdmitsNoWriteOfARevokedToken` and `TestAStreamOfRevocationsStopsNoOtherWrite`, with two deliberate breaks.

**Cost.** 33 bytes in each envelope once anything is revoked, and 17 in a forwarded call. A revocation can delay writes by one round trip.

**What remains.** Reads need no fresh majority, so the token can read at that node for one round trip longer.
