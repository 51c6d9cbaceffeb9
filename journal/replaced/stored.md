# Tests whose set-up no longer held

| Test | What it relied on | What it does now |
| --- | --- | --- |
| `EachStoredNetworkKeepsEverythingAndGoesOnTrading` | A wallet's own chain credits a desk's payment. | It checks the same stored networks as before, adds tellers, and has the desks receive first, which sweeps. It wants the same balances from `Client.Balance`, which includes a wallet's account. Advices may wait in a mailbox, and the root must cover the tellers too. |
| `BrowserPortHasTLSAndTheSameChecks` | Nothing else connects to a node that has two places. | It first kills the tellers' host. |
| `AWriteThatASiblingTookWithItIsInDoubt` | An operator says that it votes though one of its nodes can send nothing. That held for only 2 s after the first question. | It waits until each of the two nodes votes, and until the note is forwarded. It wants the same answer. |
