# Four signs of health were wrong

**Found by** testers, on separate processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A standby's `/healthz` was 200 while its teller awaited `reconcile`. | It read the mark only when it took over. | It looks once a second, and reads its chain once for each new mark. | `TestAStandbyIsUnhealthyWhileItsTellerAwaitsReconciling` |
| A node turned wallets away, and no alert fired. | The alert needs nine tenths of the places. Wallets may take seven eighths, and a visit by POST takes three. | Nodes and gateways count those that find no place, and `ClientsTurnedAway` goes by that. | `TestWalletsOverTLSLeavePlacesForDesks`, `alerts_test.yml` |
| With four loops, an archive of 89 kB was given as 357 kB. | Each loop counted the packs that it had taken over. | The node subtracts the overlap of its loops' lists, which it counts when one takes a pack over. | `TestAPackThatSeveralLoopsListCountsOnce` |
| A resting loop's damaged store was never deleted. | That waited for the loop to vote. | A loop that rests, and is to hold no shard, counts as caught up. | `TestARestingLoopsDamagedStoreIsDeleted` |

Two nodes that share a bucket still both count a pack that both list.
