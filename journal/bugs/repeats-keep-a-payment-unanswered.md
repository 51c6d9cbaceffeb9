# Repeats of an id kept all its callers waiting

**Found by** a model that checked a record of clients' requests.

**How it showed.** In an outage, a desk answered no request for an id for as long as it was repeated every 3 s.

**Cause.** The deadline is the payment's, and each repeat renewed it.

**Fix.** A repeat shares the deadline of those who already wait.

**Test.** `TestRepeatsDoNotPutAnAnswerOff`.

**Cost.** A repeat may hear "in doubt" before its own timeout.
