package breaks

var room = []breakage{
	broken("a low disk starts any chain", "TestFullDisksStartNoChainThatHasNothingToConsume", "not a *wire.Problem",
		edit{"protocol/chain/room.go", "c.boxes.Usage(c.name).Notes == 0", "false"}),
	broken("a low disk gives no end of allowance", "TestOnFullDisksATokenCannotAddMuchMoreThanItFrees", "only up to the allowance",
		edit{"protocol/chain/room.go", "added+bytes > allowance", "false"}),
	broken("kept notes count as freed", "TestOnFullDisksNotesThatAreKeptPayForNothing", "within the allowance",
		edit{"protocol/chain/room.go", "!kept[run.Position]", "true"}),
	broken("letting go frees nothing", "TestOnFullDisksATokenPastItsAllowanceCanStillLetGo", "frees more than it adds is taken",
		edit{"protocol/chain/room.go", " - c.bytesLetGo(e.Transition)", ""}),
	broken("notes are admitted whatever the peers' room", "TestWaitingPaymentsDoNotFillTheDisksThatHaveRoom", "no copy is admitted",
		edit{"protocol/host/room.go", "return full == 0 ||", "return full >= 0 ||"}),
	broken("a chain's owner looks only at its own disk", "TestNoOperatorTakesPaymentsWhileAMajorityIsFull", "not a *wire.Problem",
		edit{"protocol/lane/room.go", "l.Space == Roomy && l.h.MajorityHasRoom(s)", "l.Space == Roomy"}),
	broken("a catch-up counts a page whose chains were left out", "TestACatchUpThatLeftChainsOutNeverVotes", "not true",
		edit{"protocol/catchup/follow.go", "case reading.skimmed == nil:", "default:"}),
	broken("outputs are charged to their partition", "TestOneTokensManyPartitionsShareItsPartOfAMailbox", "not a *wire.Receipts",
		edit{"protocol/output/attempt.go", "ID: ticket}, p.token,", "ID: ticket}, format.TokenID(p.partition[:]),"}),
	broken("a fold's leaves are not saved", "TestAFoldWritesOnlyTheLeavesThatChanged", "not durable",
		edit{"protocol/fold/stored.go", "if now.accepted[i] != a.onDisk.accepted[i] {", "if false {"}),
}
