# Slow operators kept a standby from replacing a dead host

**Found by** a model checking a record of requests against the promises.

**How it showed.** With two operators down and a third that stalled for 1.3 s in every 4, or with 400 ms syncs, no standby took over a teller. Desks went on paying, and wallets could not.

**Cause.** Each answered look of over a second counted as an outage, which forgot the stall and began 3 s of grace.

**Fix.** Only the first slow look at a head does. Later ones lengthen the wait to four times the slowest, as quicker ones always did.

**Cost.** A healthy host that commits nothing for four slow looks is now replaced. That is safe, and hosts back off.

**Test.** `TestADeadHostIsReplacedWhileOperatorsAreSlow`.
