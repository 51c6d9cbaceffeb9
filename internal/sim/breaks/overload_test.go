package breaks

var overload = []breakage{
	broken("writes in flight have no bound", "TestAnOverloadOfTheLinksIsRefusedAndPasses", "a collapse",
		edit{"protocol/calls.go", "c.h.Fill() >= 1 || ", ""}),
	broken("a late question is repeated", "TestAQuestionIsNotRepeatedToAPeerThatIsOnlySlow", "one poll cost",
		edit{"protocol/host/pace.go", "h.peer(id).echoed >= sent", "true"}),
	broken("a slow peer looks dead", "TestSlowPeersAreCalledBusyAndGonePeersNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "case !h.makeMajority(s, h.mayBeThere):", "case !h.HasMajority(s):"}),
	broken("a broken connection is taken for a lost peer", "TestBrokenConnectionsToLivePeersAreNotCalledNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "min(p.lateness(h.Now), h.Now-p.lastSign)", "p.lateness(h.Now)"}),
	broken("a peer that was not asked is taken for lost", "TestPeersThatHadNoTimeToAnswerAreNotCalledNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "min(p.lateness(h.Now), h.Now-p.lastSign)", "h.Now-p.lastSign"}),
	broken("appends overtake the pages of their lane", "TestANodeThatMissedSomeOfABusyLaneIsSoonLevel", "still fetching",
		edit{"protocol/lane/repair.go", "page.After.Lane == l.h.OwnLane(s)", "false"}),
	broken("a lane comes a page a round trip", "TestANodeThatMissedSomeOfABusyLaneIsSoonLevel", "still fetching",
		edit{"protocol/lane/repair.go", "seriesPages = 8", "seriesPages = 1"}),
	broken("a woken node serves its stale calls", "TestAWokenNodeLeavesAChainToItsNewOwner", "not a *wire.Problem",
		edit{"protocol/host/lag.go", " || h.waking()", ""}),
	broken("a replica that is behind rescues its stale tail", "TestAReplicaThatIsBehindTakesNoChainFromALiveOwner", "it opens no term",
		edit{"protocol/chain/follow.go", "c.moved() // the owner lives", "// the owner lives"}),
	broken("a stand-in asks nobody", "TestAStandInThatMissedTheNewsSendsNoSecondCopy", "the payment came",
		edit{"protocol/output/output.go", "if p.standing {", "if false {"}),
}
