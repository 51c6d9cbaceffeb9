# In an outage, the repeat of a saved recall said that nothing had moved

**Found by** a model that tested the clients.

**Cause.** `recall` passed on the error of its look for a running desk, and an outage before a write exits with 3. But an earlier try may have moved the money.

**Fix.** An outage leaves a recall in doubt, as it does in Go and through a running desk. The TypeScript client had the same fault.

**Test.** `TestARecallInAnOutageIsInDoubt`, `TestTheBrowserClientsRecallInAnOutageIsInDoubt`. **Cost.** A first try in an outage is in doubt too.
