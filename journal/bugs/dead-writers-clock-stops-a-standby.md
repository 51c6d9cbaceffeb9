# A dead desk's clock stops its standby

**Found by** the simulator, in two seeds, and then by a model that tested desks. The dead desk's clock was 4 s ahead, and the standby's claim was held up for 4 s.
The standby exited as fenced, with the status that its unit does not restart.

**Cause.** A writer's counter is its start time, and it gives way to a counter between that and the present. A dead writer's counter from the future looks the same once the present has passed it.

**Fix.** A desk that gave way before it ever held the chain looks at the announcement, which is ordered by the operators and not by clocks. If no other desk has announced itself since it started,
it begins again, once. Its new counter is then above the rival's.

**Tests.** `TestAStandbyGetsPastADeadWritersLaterClaim`, and `TestAStalledDeskGivesWayToOneThatStartedLater` for the opposite mistake.

**What was rejected.**

- Never to give way before a grant. A starter that was stalled for an hour would then fence the desk that had replaced it.
- To have operators say how old a claim is. They forget an idle chain after a second, and old clients could not read the longer refusal.

**What is left.** A command or a Go writer has no announcement to go by. In this race it still gets `ErrFenced`, and succeeds when it is repeated.
`knownbugs/cases/stalls/dead-writers-clock-stops-a-command.sh` shows it for a wallet's `pay`. The TypeScript client is not affected, since it never gives way.

The writer gets the same answer at the same time as it would from a live rival that started during its stall. To outbid one is to outbid the other, so a stalled command
would go on paying after a newer one had fenced it. That needs no wrong clock, and an error that a repeat cures is the lesser harm.

**Cost.** One more read at a desk's start. Of two desks that start within moments of each other, the earlier may win.
