# A recovery let a thief back in, and reconciling locked a desk for good

Found by a tester of release 0.7, on separate processes.

**How it showed.** A recovery lost a `desk recover`. The stolen key reconciled, and paid the balance away. If the new key came first, no key could write the chain again, and each `desk recover` stayed in doubt.
A lost freeze let a thief empty a wallet. No command and no step of the runbook spoke of any of this.

**Cause.** A replacement and a freeze live only in a chain. A key newer than the chain's custody claimed it all the same, and signed under the old custody.
`Recover` always took the next generation, and claimed only its first counter, which was by then too low.

**Fix.**

- A writer whose key is newer than its chain stops as unreconciled. Its claim already fences the thief.
- `Reconcile` first restates that key's custody, and the controls, allowances and wallets' custodies that only a teller's folder has. It waits for no rows.
- A running desk or host does so by itself. A host used to set its folder aside at once, and with it the only record of the freeze.
- `Recover` takes a generation above any that has claimed the chain, so it also opens chains that are locked. It returns no key beside an error.
- The commands and the runbook name what no folder can restate.

**Options.**

| Option | Verdict |
| --- | --- |
| Send the lost freeze again as a note | The thief's order may be ahead of it in the mailbox. |
| Restate a thaw too | A host that comes late would undo a freeze made since. A lost thaw is repeated by hand. |
| Take a folder's controls if their version is higher | The first version did. A tester found that two lost changes outrank one made since, so a late host let a bank back in. It now takes the stricter of the two, and logs that. |
| `Recover` outbids within the generation | That hands out a key which somebody already holds, and it may be the thief. |
| `Recover` takes the next generation after a recovery | Each generation has one key, so it would hand out the lost one, which may be stolen too. It now passes over seven. |

**A lost change of members.** The same tester lost a bank's removal, which nothing named, and the change that added a desk. The next change then gave that desk's place in the root to another, and no root matched the account again.
No folder or chain has a change's signatures, so it cannot be restated. The commands and the runbook say to apply it again, and `account apply` refuses to give the place away.
That sees only a place which the root already has. If two changes are lost and one other is made, the operators could still take up the later lost one from a member's chain.

**What no program can do.** After the recovery the operators hold just what they held before the replacement, so they cannot tell the thief from the owner until the owner speaks.
Likewise a second recovery that loses a replacement made since the first has `Recover` give that key again. Restating it first avoids that.
A teller's folder lags its chain by 100 ms, so a host that is killed in that time lacks its last freeze.

**Cost.** On a recovered network a key can be replaced 255 times, and not 2,046. A teller's folder with lost transitions is scanned once, and its chain's register is read once more.

**Tests.** `client/restate_test.go`.
