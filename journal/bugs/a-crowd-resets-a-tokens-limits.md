# A crowd of tokens reset another token's limits

**Found by** reading, while looking for what filled a node's heap at full size.

**Cause.** A node kept the shares of the last 131,072 tokens that had connected. A token that stayed connected was pushed out after some tens of seconds of a peak, and its next connections had a second rate and a second count of connections.

**Fix.** A share is kept while anyone holds it or it owes anything, and no longer.

**Test.** `TestACrowdOfTokensLeavesNoSharesAndFreesNoOthers`. It uses the new interface, so it was not run on the old code.
