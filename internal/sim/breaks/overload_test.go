package breaks

var overload = []breakage{
	broken("writes in flight have no bound", "TestAnOverloadOfTheLinksIsRefusedAndPasses", "a collapse",
		edit{"protocol/calls.go", "return c.h.Fill() >= 1 || ", "return "}),
	broken("a late question is repeated", "TestAQuestionIsNotRepeatedToAPeerThatIsOnlySlow", "one poll cost",
		edit{"protocol/host/pace.go", "h.peer(id).echoed >= sent", "true"}),
	broken("a slow peer looks dead", "TestSlowPeersAreCalledBusyAndGonePeersNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "case !h.makeMajority(s, h.mayBeThere):", "case !h.HasMajority(s):"}),
	broken("a broken connection is taken for a lost peer", "TestBrokenConnectionsToLivePeersAreNotCalledNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "min(p.lateness(h.Now), h.Now-p.lastSign)", "p.lateness(h.Now)"}),
	broken("a peer that was not asked is taken for lost", "TestPeersThatHadNoTimeToAnswerAreNotCalledNoMajority", "gave reason 2",
		edit{"protocol/host/majority.go", "min(p.lateness(h.Now), h.Now-p.lastSign)", "h.Now-p.lastSign"}),
	broken("a stand-in asks nobody", "TestAStandInThatMissedTheNewsSendsNoSecondCopy", "the payment came",
		edit{"protocol/output/output.go", "if p.standing {", "if false {"}),
}
