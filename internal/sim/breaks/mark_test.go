package breaks

var recoveries = []breakage{
	broken("a recovery leaves no mark", "TestEveryClaimAfterARecoveryTellsOfIt", "the claim tells of the recovery",
		edit{"protocol/catchup/enough.go", "if by == byConsent || u.agreesToMerge() {", "if false {"}),
	broken("a slow clock hides a recovery", "TestEveryClaimAfterARecoveryTellsOfIt", "the claim tells of the recovery",
		edit{"protocol/host/mark.go", "max(now, h.mark.Last+1)", "now"}),
	broken("votes come without the mark", "TestANodeThatMissedAMarkLearnsItFromAnyMajority", "the claim tells of the recovery",
		edit{"protocol/host/peers.go", "h.LearnMark(e.Mark)", ""}),
	broken("idle nodes are not told the mark", "TestAMarkReachesANodeThatHoldsNoShard", "the idle node has the mark",
		edit{"protocol/access/access.go", "list.bars, a.spreadSoon", "list.bars, nil"}),
	broken("a writer runs through a recovery", "TestAWriterThatRunsThroughARecoveryMustClaimAgain", "a writer that knows no mark",
		edit{"protocol/chain/admit.go", "q.Heeds && q.Recovered", "false && q.Recovered"}),
	broken("the fastest clock sets the time", "TestTheNetworksTimeIsRightWhileThreeClocksAre", "tells the right time",
		edit{"protocol/host/clocks.go", "times[len(times)/2]", "times[len(times)-1]"}),
	broken("stamps are told from one operator's disk", "TestAPayerIsToldItsLatestStampThatWaits", "an operator that missed the notes",
		edit{"protocol/read/stamp.go", "rs.lanes.Barrier(s, rs.orDecline(s, caller, func() {", "rs.h.After(0, (func() {"}),
}
