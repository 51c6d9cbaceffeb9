# An auditor that joined after a desk left called sound books wrong

**Found by** a model checking its record of requests.

**Cause.** A leaver posted its last answer only to the auditors of that moment. To any other it counted as abandoned.

**Fix.** It also posts it to its heir, which hands it on to each auditor that calls, and to its own heir. The auditor checks the leaver's signature as before.
The leaver cannot do it later, since it reads no later roster, and its key may be gone. Nor can an earlier auditor, which is often removed by the same change.

**Test.** `TestALaterAuditorGetsLastAnswersFromTheHeir`.

**Cost.** An heir learns its leaver's totals by party. At each close, a desk makes two reads for each desk that has left.

**Still open** for a desk that left under `31ef0d4c`, or whose heir was recovered since. Nobody who stays can find that answer.
