package breaks

const filing = "TestWaitingNotesOutlastACrashAtEveryMomentOfTheirFiling"

var stored = []breakage{
	broken("a restart stores a kept run twice", "TestARestartKeepsARunOnceAndDropsItsCopies", "which is there",
		edit{"protocol/mailbox/blocks.go", "k.bytes -= bytes\n\tb.touch(k)", "k.bytes -= bytes"}),
	broken("a segment goes before the round that lets go of it", filing, "is missing or short",
		edit{"protocol/mailbox/segments.go", "b.h.AfterSync(func() { b.h.Disk.Segments().Remove(s.number) })", "b.h.Disk.Segments().Remove(s.number)"}),
	broken("a start indexes the runs that have spilled", filing, "a run that is gone",
		edit{"protocol/mailbox/spill.go", "b.h.Disk.Save(host.TableSpilled.Key(s.id), &s.spilled)", ""}),
}
