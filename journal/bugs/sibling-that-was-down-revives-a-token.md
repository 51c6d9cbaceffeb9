# A node that was down revived a token whose end "3 of 5" had saved

**Found by** a model that tested the operator's tools. Two operators were down, and so was one node of a third. `token revoke` said that 3 of 5 had saved the revocation.
Then the nodes that were up and those that were down changed places, and the token saved notes in 7 of 16 shards.

**Cause.** An operator counted if any one of its nodes had saved the list. But any one of its nodes also speaks for it to a node that starts, so the two majorities need not meet.

**Fix.** The command asks every node that holds shards, and counts an operator only if all of them confirm. It names the others, and says when that leaves no majority. (`node/serve/confirm.go`)
In the run above it now says 2 of 5. The token still works after the swap, as it does after any revocation that only a minority has saved.

**Rejected.** Having the starting nodes refuse. They cannot tell that run from one with no revocation, in which they hold a majority of 7 shards and must serve them.

**Test.** `TestARevocationIsConfirmedByEveryHolderOfShards`.

**Cost.** The node that revokes opens a link to every holder of shards. With one of them down, the command takes three seconds, as it does with an operator down.

**Left as it was.**

- A node that held no shards and was down still speaks for its operator when it starts. It has no vote, so the token saves notes just as a third voter returns:
  8 of 8 in `knownbugs/cases/shards/spare-that-was-down-revives-a-token.sh`, which is expected to fail.
- `seat sign` still counts an operator as having saved its mark if one node has, so that a silent node cannot block a handover.
