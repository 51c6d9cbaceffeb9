# A founding chose no durable counter without saying so

**Found by** a model that read the project's records. [No protocol lets three resume after a joint reboot](joint-reboot-needs-all-five.md) without a durable counter, and a restored one loses a payment.
`node init` and the chart took the first risk unasked, and `--durable-counter` took a folder on the data's own volume, which any snapshot of the data includes.

**Fix.** `node init` needs `--durable-counter` or `--no-durable-counter`, unless its configuration names a counter. The chart's `founding` needs `neverRestored` or `none`.
`--durable-counter`, also of `node add`, refuses the data's file system.

A counter that the configuration names there is still only warned of. A node that runs must start again, and the chart's claims are backed up apart even if one device holds both.
Networks that run already gain nothing, and the benchmark still pays no second fsync.

**Tests.** `TestInitTakesADurableCounterOnlyWithTheOperatorsStatement`, and `an-upgrade-that-changes-volumes-breaks-no-node.sh` for the chart.
