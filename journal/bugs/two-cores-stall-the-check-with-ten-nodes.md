# On two saturated cores, the check with ten nodes finds stalls

**Found by** a model that ran the README's test command on two cores of a crowded machine. `TestThePromisesHoldThroughALongOutageAndRecoveriesWithTwoNodesEach` failed in five runs of five:
payments stood still for 11 to 26 s. Nothing was lost. On four cores its longest stall was 1.6 s, in one run.

**Cause.** Not proved. Both cores had next to no idle time. The stalls hit above all the two desks that the check crashes every 4 s, so a restart there probably needs more than that to save a payment.
In some runs the wallets stalled too.

**Wrong guess.** That it was new, since release `f7033b7` passed once. Its next two runs failed in the same way, and so did each mix of its nodes and client with today's.

**Left.** It is open, and the test's load and limits are unchanged. Two cores of an idle machine were not tried.
