# A surge outlasted its cause

**Found by** a model that ran `visits-surge`. Forty seconds after a surge of ten, payments still waited for 9 to 27 s.

**Cause.** Nodes refused wallets' waits for their verdicts as busy. The wallets then missed the verdicts, asked again, pinged and dialled more operators, which kept the nodes busy.

**Fix.** Such a wait is admitted apart from the notes, and a short-lived client waits quietly on its one connection. [The trace and the costs](../surge.md).

**Tests.** `TestTheWaitForAVerdictIsAdmittedWhateverHoldsUpOrders`, `TestAVisitorWaitsOutASurgeOnOneHandshake`, `TestALongWaitForAnAnswerCostsNoPingsAndOutlastsAFreeze`.
