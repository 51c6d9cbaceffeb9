# The upgrade check was fitted to its failures

**Found by** a model that read the tests' history.

**Cause.** When a run failed, the changelog's steps were changed, and the check followed them.

| how it was eased | now |
| --- | --- |
| The first release's wallets stopped before the operators upgraded. | They trade throughout (`4ab7d5b`). |
| It did not wait for `node ready`. | With `--rolling` it waits for each operator. Otherwise it waits for all that are upgraded once they are three, since [a node without a majority is not ready](ready-while-cut-off.md). |
| It killed nodes, and lost its flag for clean stops. | The stops from `e5b2282`, and with `--rolling`, are clean. `--sigterm` is back for the releases between, and **fails** from `b39d9fb`: [writes stop](clean-stop-hangs-an-old-upgrade.md). |
| A wallet had four payments to spend its balance. | Every wallet must need only one. That **fails** from `e5b2282`: [a debt is counted twice](carried-debt-is-counted-twice.md). |

**Tests.** The check is not in CI. Each of the two failures has a case in knownbugs, which fails CI if its bug stops showing.
