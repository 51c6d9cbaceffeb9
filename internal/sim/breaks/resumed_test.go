package breaks

var resumed = []breakage{
	broken("a term is resumed after a restart", "TestARestartedOwnerDoesNotResumeItsTerm", "commit lost",
		edit{"protocol/chain/resume.go", "c.h.Session + ", ""}),
	broken("a term is resumed in a later epoch", "TestAnOwnerThatLostItsReplicaDoesNotResumeItsTerm", "commit lost",
		edit{"protocol/chain/resume.go", " + uint64(c.shard.Mine())", ""}),
	broken("a resumed owner trusts its own log", "TestAnOwnerThatMissedALaterTermOpensAnotherBeforeItRefuses", "not a *format.Stretch",
		edit{"protocol/chain/admit.go", " && c.lead.resumed:", " && false:"}),
	broken("no term is resumed", "TestTheLastOwnerResumesItsTermWithNoPrepare", "not a *format.Stretch",
		edit{"protocol/chain/admit.go", " && c.resumable():", " && false:"}),
}
