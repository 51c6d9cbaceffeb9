# An auditor that joined after a desk left called sound books wrong

**Found by** a model checking its record of requests.

**Cause.** A leaver posted its last answer only to the auditors of that moment. To any other it counted as abandoned.

**Fix.** It also posts it to its heir, which hands it on to each auditor that calls, and to its own heir. The auditor checks the leaver's signature as before.
The leaver cannot do it later, since it reads no later roster, and its key may be gone. Nor can an earlier auditor, which is often removed by the same change.

**Test.** `TestALaterAuditorGetsLastAnswersFromTheHeir`.

**Cost.** An heir learns its leaver's totals by party. At each close, a desk makes two reads for each desk that has left.

## An answer that nobody can find

That is so for a desk that left under `31ef0d4c`, or on full disks, or whose heir was recovered since. The close took it for abandoned, and called the books wrong.
But a missing answer shows nothing either way. So the verdict has a doubt in place of the fault, and `close` exits with 4 until `--accept-openings`.

- **The books stay open, with no report.** A closed report with a doubt would break the rule that a command which exits with 4 can be repeated, since its `--out` would exist. The auditor also accepts at the very root that it was shown.
- **A fault still closes them,** so a doubt hides no forger. `--expect` waits for the acceptance, since a lost desk's money would otherwise count as a fault.
- **Rejected:** posting the answer for the heir's recovery key too. It mends one of the three causes.

**Tests.** `TestALaterAuditorCannotTellOnceTheHeirIsRecovered` and `TestADoubtKeepsTheBooksOpenAndHidesNoFault`.

## A sender that the leaver paid back

One desk credited a sender that is no bank, and another paid it back and was later abandoned. Its payout was then in no total, so every close named the first desk, even with `--accept-openings`.
The guide's remedy would have paid the sender twice.

So with such a leaver, a sender's surplus is an opening position too: a doubt until it is accepted, and held still from then on. `--expect` checks it, since a surplus that nobody paid back raises the total.

- **Rejected:** a doubt at every close. One abandoned desk would then excuse each later credit for good. Once the leaver's own position is fixed, a new surplus is a fault again.
- **Cost.** A leaver with whom every member is even has no position to fix, so a new surplus stays a doubt there. It still names the desk, and keeps the books open.

**Test.** `TestASenderThatAnAbandonedDeskMayHaveRepaidIsAnOpeningPosition`.
