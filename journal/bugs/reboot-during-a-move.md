# A clean reboot during a move left shards with no majority

**Found by** the independent check, and then by two models that cut it down. With two operators down, the third rebooted cleanly during a retirement, and up to 17 shards never voted again.

**Cause.** Between the freeze and the inheritance neither side is current, so neither got a stop mark. A marked source could also be frozen, which dropped its mark.

**Fix.** A source does not freeze while it is stopping or marked. A stopping target draws no ticket. Both sides wait up to 5 s for the handovers under way. A ticket from before a reboot is shown only to a source that is not sound, and so may be frozen.

The swarm then found another way. An heir had never heard the operator that stopped just before the move, and so left no mark, or named the wrong referees. The source tells it what it last heard (`wire.Hearsay`).

A model then killed the heir, and rebooted the frozen source. Every image of a frozen source has the same data, so a reboot leaves its heir current (`TestAFrozenSourceThatRebootsStillLeavesACurrentShard`).

**Tests.** `TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator` and `TestAnHeirNamesTheRefereesThatItsSourceLastHeard`, with three breaks. The swarm reboots a bare majority while its planners move shards.

**Cost.** A stop takes up to 5 s longer. If the source is paused or dead for all that time, the target's reboot counts as a power cut for those shards.
