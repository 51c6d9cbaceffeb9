package breaks

var sizes = []breakage{
	broken("a teller's transitions take no account of its line", "TestTellersWithABacklogLeaveNarrowLinksToOthers",
		"a stranger's note is saved",
		edit{"clientcore/writer/window.go", "room := m.largest()\n\tif len(", "room := 4 << 20\n\tif len("}),
	broken("a teller's transitions stay small", "TestABacklogOnAFastLineSoonGoesInLargeTransitions", "few transitions",
		edit{"clientcore/writer/window.go", "room := m.largest()\n\tif len(", "room := 64 << 10\n\tif len("}),
	broken("slow commits shrink the window", "TestABacklogGoesOnWhileEachCommitIsSlow", "paid in 16 s",
		edit{"clientcore/writer/window.go", "longestSpan = 2 * time.Second", "longestSpan = paceSpan"}),
	broken("an upload is no sign of life", "TestWhatWasSignedForAFastLineCrossesASlowOneOnce", "it advances",
		edit{"clientcore/pool/conn.go", ") Uploading() {", ") Uploading() {}\nfunc (c *Conn) _() {"}),
	broken("only orders are paced", "TestOneTokensFloodKeepsNoOtherTokensOrdersFromATeller", "the backlog grew",
		edit{"protocol/chain/pace.go", " && (c.pace == nil || !c.isTellers())", ""}),
	broken("a full room keeps out all orders", "TestOneTokensFloodKeepsNoOtherTokensOrdersFromATeller", "was declined",
		edit{"protocol/chain/shares.go", "ordersShare = 0.5", "ordersShare = 0"}),
	broken("a token's orders use up its freezes' share", "TestAFreezeGetsInUnderTheTokenWhoseOrdersFloodItsTeller",
		"a freeze was declined", edit{"protocol/chain/shares.go", "return s.others, from", "return s.orders, from"}),
	broken("any mailbox is paced as a teller's", "TestOrdersAreTakenOnlyAsFastAsARunningTellerFinishesThem",
		"nobody awaits", edit{"protocol/chain/pace.go", " || !c.isTellers()", ""}),
}
