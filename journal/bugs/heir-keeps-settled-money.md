# An heir kept a returned payment out of suspense as its own

**Found by** a model trying the suspected faults. A desk paid a bank's 400 out of suspense and left, and the bank sent them back.

**Cause.** The heir did not get the records of whose money such payments were.

**Fix.** A hand-over or a bequest copies them, and a return waits for the estate. Moving them would fail, since the leaver still takes bounces.

**Test.** `TestAnHeirSuspendsWhatItsLeaverHadPaidOutOfSuspense`, and the economy's simulator.

**Cost.** One more note for each 100 such payments.
