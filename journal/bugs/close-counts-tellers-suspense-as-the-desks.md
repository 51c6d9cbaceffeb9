# A close counted a teller's suspense as held by desks

**Found by** a model that tried other testers' leads (`close-counts-a-tellers-suspense-as-the-desks`). An abandoned desk's offer of 7,600 went to its teller's suspense, and the close gave the desks 7,700, of which they had 100.

**Cause.** "Held by desks" was the total less the tellers' balances, and suspense is in no balance.

**Fix.** A teller has no money of its own, so it states all that it holds. The answers' format is the same, and saved reports verify as before.

**Not chosen.** A figure for suspense alone. A desk's would have to leave its hidden position, which changes the signed format. `total` lists suspense apart.

**Test.** `TestACloseCountsATellersSuspenseAtTheTellers`.
