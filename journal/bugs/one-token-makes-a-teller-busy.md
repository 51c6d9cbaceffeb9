# One token's notes made a teller's orders busy

**Found by** a model that sorted the known issues, from reading. The simulator shows it.

**Cause.** Only notes that their sender called awaited were paced, so junk filled a teller's room and only honest orders were declined. Junk that claimed to be awaited won the room by asking more often.

**Fix.** Every direct note to a teller that is behind is paced, and each token has a share that it may use while the room is full. Orders and other notes have separate shares, so a surge of orders keeps no freeze out.

**Rejected.** To decline the heaviest token first: only the admitting operator knows a note's token, so the others would see a full room and one honest token. To pace every mailbox: one awaited note would then turn on refusals at any desk.

**Tests.** `TestOneTokensFloodKeepsNoOtherTokensOrdersFromATeller` and `TestAFreezeGetsInUnderTheTokenWhoseOrdersFloodItsTeller` in internal/sim/traps, with four breaks. No flood was run on real processes.

**Cost.** Under a flood, orders wait about a second, and honest ones are sure of only a quarter of what the teller finishes. Operators cannot tell a freeze from junk, so a flood under the same token can make one end as busy.
Many tokens still dilute the shares.
