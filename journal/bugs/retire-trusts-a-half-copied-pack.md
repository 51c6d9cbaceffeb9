# An heir adopted a pack that was copied in part

**Found by** a model testing the operator's tools.

**How it showed.** The heir's archive was a copy of its source's, with one short file. `node retire` and `node ready` passed, and an audit then failed.

**Cause.** The heir listed each pack at whatever size it had.

**Fix.** A pack must reach the end of all that is adopted from it. Otherwise that history is copied. To read every pack whole would make each move in a shared bucket read the whole archive, so wrong bytes of the right length are still found only by the hourly samples.

**Test.** `TestAnHeirAdoptsNoPackThatWasCopiedInPart` in internal/sim/traps.
