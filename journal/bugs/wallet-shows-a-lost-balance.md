# A wallet showed a balance that a recovery had lost

**Found by** a model testing the operator's tools. The wallet kept showing 100, whatever it was paid or spent.

**Cause.** The advices of a teller's lost transitions survived, and outranked its new ones.

**Fix.** Nodes keep the time of the last recovery, and tell wallets. A view from before it is stale, and the teller's answer replaces it.

**Test.** `TestNoWalletShowsABalanceThatARecoveryHasLost`.

**Cost.** After a recovery each read of a balance asks the teller, until it has an advice from five minutes later. Feeds and one answer to clients have a field more, which takes no bytes before a recovery.

**A gap in the fix.** A model working on lost debits found that a node which loses nothing may never hear of a recovery. A wallet that lost its latest advices, while its teller's node was spared, showed its older balance with no mark.
It now asks its own shard too (`TestAWalletWhoseAdvicesAreLostAsksItsSparedTeller`, in both languages). That is one small call more for each read of a balance, sent with the others.
Telling all nodes would spare that call, but needs a message between the nodes of different shards.

**A second gap.** A model testing the clients found the first too, and that a wallet whose only advices were lost showed nothing, since a key with no sign of money asks no teller.
For a week after a recovery such a key now asks (`TestAWalletWhoseFirstAdviceIsLostAsksItsTeller`, in both languages). So each new key that reads its balance in that week opens an account, at the pace of strangers, and is marked if its teller is silent.
A wallet that first looks later than that still shows nothing until its next advice.
