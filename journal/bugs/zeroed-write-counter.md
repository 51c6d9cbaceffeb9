# A write counter of zeros vouched for any old disk

**Found by** a model that tested the operator's tools. An operator restored its data folder while its durable counter read as zeros. The node voted at once, and a fetch left out an acknowledged note.

**Cause.** The counter had no checksum. The disk stored 0 for "there was no counter", and `Host.Start` matched that against the counter's disk id.

**Fix.** The counter has a checksum, and one that fails it is a missing one. `Start` matches no counter against 0.

**Tests.** `TestADamagedCounterVouchesForNothing` flips each bit. `TestACounterThatNamesAnotherDiskNeverVouches` has the zeros.

**Cost.** Four bytes and one CRC a round.
