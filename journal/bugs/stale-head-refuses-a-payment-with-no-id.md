# A payment with no id was refused with no rival

**Found by** a model that traced a test which failed now and then.

**How it showed.** A Go wallet's writer opened just after another had closed. Its payment from its own balance ended with "another writer's transition was committed in its place".

**Cause.** A new writer presumes the head that one operator, or its folder, shows. If that is stale, its transition is beaten. A payment with an id is then looked up and signed again. One with no id cannot be looked up.

**Fix.** A payment with no id has the writer claim first. TypeScript draws an id for each payment, and was right.

**Not chosen.** Signing it again once a presumed head proves stale. A copy of the state folder may have made that payment in the winning transition.

**Test.** `TestAStaleHeadJustifiesNoRefusal`, "funded before", in the simulator.

**Cost.** One claim for a wallet's writer whose first write is such a payment. Payments from an account make no transition, and cost the same.
