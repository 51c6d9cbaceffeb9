# An operator that lost its disk signed a rival handover

**Found by** a model that tested the operators' tools. Three operators signed a handover. One lost its disk, followed the runbook, and signed another of the same number. Both passed, and nodes adopted different ones.

**Cause.** The record of what an operator has signed was one file beside its key. The runbook did not name it, and a backup may be old anyway.

**Fix.** The record counts its changes. Before a draft's file is rewritten, a majority must have saved a mark for each. `seat sign` refuses if there are more marks than the record has steps.
A mark is an entry in the operator's list of revocations, under an id that no token has. Nodes of every release keep those, and a node that has lost its disk fetches them before it answers. (`internal/cli/seat_record.go`)

**Test.** `TestAnOperatorThatLostItsRecordSignsNoRival` in e2e.

**Rejected.** To keep the whole record at the other operators. That needs a new message, which earlier releases would drop.

**Cost.** An operator without its newest record sits out that one handover. Each signature counts as a revoked token, and takes 3 s longer while an operator is down. The signer's own node must run this release.
What an earlier release signed has no mark until the operator signs again.
