# A change of members stays in doubt once a signer's key is replaced

**Open.** Found by a model that tested the clients. It replaced a signer's key while a leaving desk ran `account apply`. Each repeat exited with 4, until that desk signed again.

**Cause.** The operators deny an amendment that a replaced key has signed. But an earlier try may have passed that check and still commit, so the denial proves nothing, and a leaver has already made its [final transition](../farewell.md).

**Why it stays.** Only another amendment of that version shows that this one will never commit, and that needs signatures. These were weighed, and none was built.

| option | verdict |
| --- | --- |
| Call the denial a refusal, and let the leaver go on. | The earlier try could commit, and close a desk that holds money. |
| Accept the old signature. | A thief's vote would outlast the recovery. |
| Let the leaver commit an empty amendment alone. | Any one desk, or its thief, could then void every proposal. |

The command names the desk, and says to repeat it without that signature or with a new one. Either ends the doubt.

**Test.** `TestKnownARemovalStaysInDoubtOnceASignersKeyIsReplaced`.
