package breaks

const (
	skipping = "TestAFetchLeavesOutWhatItsReaderHasSeenUntilTheChainMoves"
	filing   = "TestWaitingNotesOutlastACrashAtEveryMomentOfTheirFiling"
	merging  = "TestWaitingNotesOutlastACrashAtEveryMomentOfAMerge"
)

var stored = []breakage{
	broken("a page does not say what it skips", skipping, "note skipped",
		edit{"protocol/read/read.go", "page.Skipped = f.skipped", ""}),
	broken("a page skips notes although the chain has moved", skipping, "gets all",
		edit{"protocol/read/read.go", " && f.Seen.Number == page.Number", ""}),
	broken("a restart stores a kept run twice", "TestARestartKeepsARunOnceAndDropsItsCopies", "which is there",
		edit{"protocol/mailbox/blocks.go", "k := b.change(number)", "k := b.look(number)"}),
	broken("a segment goes before the round that lets go of it", filing, "is missing or short",
		edit{"protocol/mailbox/segments.go", "b.h.AfterSync(func() { b.h.Disk.Segments().Remove(s.number) })", "b.h.Disk.Segments().Remove(s.number)"}),
	broken("a segment's record leaves out the blocks that rounds wrote", filing, "which is not on the disk",
		edit{"protocol/mailbox/once.go", "= k.place.Offset+k.place.Size,", "= 0,"}),
	broken("a start indexes the runs that are in sheets", "mailbox.TestTheIndexKeepsToItsLimitWhateverTheAddresses", "has the usage",
		edit{"protocol/mailbox/catalog.go", "codec.Uint(coder, &c.covered)", ""}),
	broken("a sheet's digest leaves out the ids", "mailbox.TestAWalletsRunsAreCheckedWithoutReadingThem", "another id: true",
		edit{"protocol/mailbox/catalog.go", "id(i)[:]...", "id(i)[:0]..."}),
	broken("a sheet goes before the round that lets go of it", merging, "is missing or short",
		edit{"protocol/mailbox/catalog.go", "b.h.AfterSync(", "func(now func()) { now() }("}),
	broken("a lane's length is only in a sheet", merging, "notes that are spent",
		edit{"protocol/mailbox/flush.go", "if len(rows) > start {", "if len(rows) < start {"}),
}
