# A crashed desk's limits bound nothing

**Found by** a model that checked its record of requests.

**How it showed.** A desk with a daily limit of 100 crashed, and `pay --file` then paid 5,000.

**Cause.** Only the running desk knew its limits.

**Fix.** The chain records them, under `"Dl"`, before the desk is ready. A writer that states none obeys those.
A tester found that this kept a desk from handing over, so `HandOver` waives them (`TestRecordedLimitsKeepNoDeskFromHandingOver`).

**Test.** `TestADesksLimitsBindEveryWriterUntilOneSetsOthers`.

**Cost.** One transition when the limits change. To lift them, the desk must run once without the flags.
