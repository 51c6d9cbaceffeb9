# A teller's wrong clock let a payment be recalled at once

**Found by** a model testing wrong clocks. A host was eight days behind while it credited wages, and a second later they were recalled.

**Cause.** The period began and ended by the host's clock alone.

**Fix.** It begins at the later of that and the payment's time, and must have ended by the recall's time too.

**Test.** `TestNoWrongClockOfATellersShortensThePeriod`.

**Cost.** A payer with a wrong clock waits longer.
