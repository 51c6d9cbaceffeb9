# One token's wide accounts stopped every other client

**Found by** a model that tested the limits. A token founded 100 accounts of 1,024 desks, and wrote empty transitions to them. About ten a second were saved, and every other payment was refused as busy.

**Cause.** Each commit made all five nodes fold 1,024 leaves, outside any admission. Only 46 such accounts fit in memory, so most commits also loaded one again, with a read for each desk.

**Fix.** Roots may lag, so the work is paced. The accounts that are behind share about 10,240 leaves a second, so each waits in proportion to its width.
Loads have a rate too. An account that must wait for one is remembered by its id, and a new one is written to disk. One that leaves memory while it is behind gets a later turn.

**Rejected.** To charge a token for an account's width would refuse the transitions of a real treasury of many desks, whose commits share their folds.

**What failed.** A model that tested the fix found two faults.

- Readers' loads counted against one pace for all, so one token's reads locked out another's treasury long after it had gone. A reader's load is charged to its own token.
- Each made-up account that listed a chain had the node copy that chain's last transition, to see whether it was bound to it. The answer is remembered.

Equal shares alone would also let thousands of tiny accounts slow a treasury, so no account waits longer than a root of each takes.

**Tests.** `TestWideAccountsWaitForTheirRootsAndOthersDoNot` and the others in wide_test.go, in internal/sim/traps.

**Cost.** A treasury of 1,024 desks gets at most 10 roots a second, and not 20. One of 60 keeps its 20 unless over 512 desks' accounts are behind at one node.
