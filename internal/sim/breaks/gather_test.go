package breaks

var gathering = []breakage{
	broken("a merge reads no sibling's copy", "TestARecoveryMergesOutrankedReplicas", "lost",
		edit{"protocol/catchup/gather.go", "case s.said.Shards.Has(r.ID) &&", "case false &&"}),
	broken("the merge after a power cut waits for no sibling's copy", "TestTheMergeAfterAPowerCutReadsOutrankedReplicas", "lost",
		edit{"protocol/catchup/gather.go", "case s.said.Shards.Has(r.ID) &&", "case u.agreesToMerge() && s.said.Shards.Has(r.ID) &&"}),
	broken("a copy with no epoch serves nothing", "TestARecoveryMergesHalfAMove", "never happened",
		edit{"protocol/catchup/follow.go", "if s.Erased() {", "if s.Erased() || s.Last() == 0 {"}),
	broken("a recovery passes over an absent node", "TestARecoveryWaitsForAnAbsentNodeAndNamesIt", "lost",
		edit{"protocol/catchup/gather.go", "s.absent() && !u.agreesToMerge(): // it counts among the few disks that may be lost\n\t\t\tgot = min(got, reachable)", "s.absent():"}),
	broken("peers name no last voter", "TestARecoveryWaitsForAnAbsentNodeAndNamesIt", "lost",
		edit{"protocol/catchup/leap.go", "u.tellLastVoter(r, from.NodeID)", ""}),
	broken("peers keep no list of nodes", "TestARecoveryWaitsForANodeThatNoPeerSawVote", "lost",
		edit{"protocol/catchup/follow.go", "u.tellOwnNodes(home)", ""}),
	broken("an empty node spares all but the last voters", "TestTheMergeAfterAPowerCutWaitsForANodeThatNoPeerSawVote", "lost",
		edit{"protocol/catchup/gather.go", " || len(u.siblings.known) == 0", ""}),
	broken("any page counts for a recovery", "TestConsentDoesNotCountForAPageFromBeforeIt", "lost",
		edit{"protocol/catchup/enough.go", "m.Ticket == wire.AgreesToMerge", "true"}),
	broken("a restart forgets the peers' stamps", "TestRestartedPeersRememberThatThreeDisksWereFurther", "does not vote",
		edit{"protocol/host/round.go", "h.saveStamps()", ""}),
	broken("a merge of three unproven disks is silent", "TestEveryOperatorTellsOfAResumptionThatMayRestOnOldDisks", "tells of it",
		edit{"protocol/catchup/unvouched.go", "r.doubted |= disks", ""}),
}
