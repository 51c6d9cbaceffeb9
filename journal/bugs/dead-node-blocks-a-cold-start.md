# One dead machine stopped half the shards after a general power cut

**Found by** a model that tested operators with several nodes. Nine of ten nodes came back, and 520 shards never voted.

**Cause.** The dead node's sibling claimed only if three peers voted. Those were unproven, and could vote only once they had heard its operator.

**Fix.** A node also claims if all four peers say that their replicas are sound (`catchup/prospect.go`). A node that cannot claim says for whom it waits.
The question is a notice, which earlier releases ignore. They count only when they vote.

**Test.** `TestADeadHolderIsReplacedAfterAPowerCutOfAll`, with a break.

**Cost.** Those shards are down for the grace. The dead node counts as a lost disk: see [what that allows](late-boot-and-one-restore-lose-notes.md).
