package breaks

var sizes = []breakage{
	broken("a teller's transitions take no account of its line", "TestTellersWithABacklogLeaveNarrowLinksToOthers",
		"a stranger's note is saved",
		edit{"clientcore/writer/window.go", "room := m.window() / minDepth\n\tif len(", "room := 4 << 20\n\tif len("}),
	broken("a teller's transitions stay small", "TestABacklogOnAFastLineSoonGoesInLargeTransitions", "few transitions",
		edit{"clientcore/writer/window.go", "room := m.window() / minDepth\n\tif len(", "room := 64 << 10\n\tif len("}),
	broken("an upload is no sign of life", "TestWhatWasSignedForAFastLineCrossesASlowOneOnce", "it advances",
		edit{"clientcore/pool/conn.go", ") Uploading() {", ") Uploading() {}\nfunc (c *Conn) _() {"}),
}
