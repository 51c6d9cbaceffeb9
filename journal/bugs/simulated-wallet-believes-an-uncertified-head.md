# The simulated wallet believed a head that had no certificate yet

**Found by** seed 3931, as a nil pointer in the simulator's desk.

**Cause.** A leader had three durable votes for transition 42, so it was committed. It answered a wallet's read with the first 16 headers and `Head: 42`
before it had written or sent that certificate. The oracle learns of a commit only from a certificate, so it could not supply transition 42 to the simulated wallet.
The answer was true. The real client does not presume a head that its page does not reach, so the fault was the simulator's.

**Fix.** The simulated wallet claims its chain in that case, as the real one does. No check of the oracle changed.
