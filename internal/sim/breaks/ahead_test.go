package breaks

var ahead = []breakage{
	broken("a start keeps the lanes that it sent ahead in", "TestACrashAheadOfTheDiskReusesNoPlaceInALane", "lane conflict",
		edit{"protocol/host/ahead.go", "Salt: h.Rand.Uint64()", "Salt: h.lanes.Salt"}),
	broken("a node sends ahead before it has saved that it will", "TestNothingLeavesAheadUntilThatIsSaved", "not durable",
		edit{"protocol/host/ahead.go", "h.AfterSync(func() { h.ahead = h.lanes == saved })", "h.ahead = h.lanes == saved"}),
	broken("a node's own receipt counts before its fsync", "TestANodeThatSendsAheadSignsOnlyAfterItsFsync", "note lost",
		ownMailEarly...),
	broken("a node's own vote counts before its fsync", "TestAnOwnerThatSendsAheadVotesOnlyAfterItsFsync", "commit lost",
		ownMailEarly...),
	broken("a restarted owner goes on in its term", "TestACrashAheadOfTheDiskPutsNoSecondBranchIntoATerm", "not a *format.Stretch",
		edit{"protocol/chain/resume.go", "c.h.Session + ", ""},
		edit{"protocol/chain/resume.go", " && c.Certificate.Ballot == c.Tail", ""}),
	broken("mail leaves ahead to a peer that has not judged the disk", "TestAFalseDiskSendsNothingAheadToThoseWhoKnowIt", "is offered nothing",
		edit{"protocol/host/ahead.go", " && h.peer(to).echoed != 0", ""}),
	broken("every start leaves its lanes", "TestOnlyAStartThatSentAheadCostsALane", "one lane more",
		edit{"protocol/host/ahead.go", "if h.lanes.Ahead {\n\t\th.takeNewLanes", "if true {\n\t\th.takeNewLanes"}),
}

// ownMailEarly gives a node the mail that it has sent itself as soon as the round closes.
var ownMailEarly = []edit{
	{"protocol/host/round.go", "// AfterSync calls then", "func (h *Host) Own() (own []wire.Message) {\nown, h.round.closed = h.round.closed, nil\nreturn own\n}\n\n// AfterSync calls then"},
	{"protocol/core.go", "return c.h.Close()", "round := c.h.Close()\nfor _, m := range c.h.Own() {\nc.dispatch(c.h.Self, &m)\n}\nreturn round"},
}
