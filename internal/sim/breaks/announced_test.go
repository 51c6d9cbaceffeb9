package breaks

var announced = []breakage{
	broken("a fold reads all of a backlog", "TestAWideAccountsBacklogIsFoldedWithoutReadingIt", "fit in one fold's budget",
		edit{"protocol/fold/gather.go", "if wanted > room {", "if false {"}),
	broken("a busy chain's last commits are never announced", "TestABusyChainsCommitsAreAnnouncedTogether", "every replica has the last commit",
		edit{"protocol/chain/chain.go", "c.announce()", ""}),
	broken("an announcement's deliveries are ignored", "TestABusyChainsCommitsAreAnnouncedTogether", "no stand-in was left in doubt",
		edit{"protocol/chain/announce.go", ".delivered = true", ".delivered = false"}),
	broken("an announcement calls waiting outputs delivered", "TestAnAnnouncementDropsNoOutputThatStillWaits", "note lost",
		edit{"protocol/chain/announce.go", "len(m.Waiting) == 0 && ", ""}),
	broken("a reader does not hurry the owner", "TestAReaderDoesNotWaitForTheNextAnnouncement", "a few round trips",
		edit{"protocol/chain/read.go", "c.hurry()", ""}),
	broken("a fold takes few of a desk's headers", "TestAFewRootsCatchUpWithManyLargeTransitions", "a few folds",
		edit{"protocol/fold/proposer.go", "headersAtOnce = 256", "headersAtOnce = 4"}),
	broken("a fold does not wait for a slow sibling", "TestAFoldWaitsForTheHeadersOfASlowSibling", "asks twice",
		edit{"protocol/fold/proposer.go", " && !a.headersComing()", ""}),
	broken("a desk's head is taken for a wallet's", "TestRootsAdvanceWhileDesksPayEachOtherWithoutPause", "not a *format.Stretch",
		edit{"protocol/chain/head.go", "c.Plain = h.plain()", "c.Plain = true"}),
	broken("a failed batch of signatures passes", "TestAForgedTransitionAmongManyGoodOnesIsRefused", "the forgery is refused",
		edit{"format/signers.go", " && net.VerifyAll(s.all)", ""}),
}
