# Who holds a whole copy

Since [skipping](skipping.md), a voter may lack its past. `node ready` looked at one node's debts, `may-restart` at operators' debts but not their failures, and `seat sign` at neither. [History was lost](bugs/ready-passes-while-a-sibling-owes-history.md) between those.

| Option | Why not, or why |
| --- | --- |
| `node ready` waits until the node's own shards have moved back. | It mends one tool. A shard that never fits would never be waited for. |
| `/readyz` fails while the operator owes history. | Probes and `dev start` wait on it one node at a time, so each would wait for a sibling that is not started yet. |
| Each node reports the shards that it holds whole. | It is exact during a planned move, where the source is whole and the heir owes. But it changes both protocols. |
| One rule over the health report that nodes already send. | Chosen. No message changes, so a token's holder can apply it too, in `checkup` and `status`. |

The rule errs towards no: one node that owes or has not checked its archive makes its whole operator count as a lost disk. A sibling whose report is late counts as down.

A node cannot always know that it has missed something. So the tools that guard a disk also [have each replica compared](bugs/cut-off-operator-counts-as-whole.md#cuts-that-nobody-notices) after they ask.

## The drills, on the fifth release

Both were copied into 31ef0d4c, with its rules in place of the present one.

| Drill | There |
| --- | --- |
| `TestOperatorsThatGiveUpDisksAsSoonAsTheToolsAllowLoseNothing` | It fails all 8 seeds under the rule of `seat sign`, but passes under that of `may-restart`. |
| `TestGuardsCountOnlyCopiesThatHoldAllThatWasSaved`, written for that reason | A shorter form failed all of 4 seeds under the rule of `may-restart`. It also fails on the present code if no replica is compared. |
| promisecheck's "give up disks" | The last operator's `node ready` waited 5 minutes in vain, and each operator that was looked at owed 32 chains. The test timed out before its verdict. |
