package breaks

const (
	notDelivered  = "TestANoteFromBeyondTheHorizonIsNotDeliveredAgain"
	notConsumed   = "TestANoteFromBeyondTheHorizonIsNotConsumedAgain"
	freshNotes    = "TestAnOldNoteHoldsUpNoFreshOneWhileTheArchivesAreDown"
	getsItBack    = "TestAnArchiveThatHasLostSomethingGetsItBack"
	closedLongAgo = "TestAPaymentFromBeyondTheHorizonBouncesOnlyIfItWasNotConsumed"
)

var tiers = []breakage{
	broken("what is pruned reads as empty", notDelivered, "wrong note delivered",
		edit{"protocol/chain/horizon.go", "if pack.RankOf(id) >= c.Cold.Horizon {", "if true {"}),
	broken("a fetch gives a note whose fate is unknown", freshNotes, "wrong note delivered",
		edit{"protocol/read/read.go", "return spent || !known", "return spent"}),
	broken("a pass that has left a note out ends", freshNotes, "note skipped",
		edit{"protocol/read/read.go", "f.markOmission(page)", ""}),
	broken("an archive that is down reads as empty", notDelivered, "wrong note delivered",
		edit{"protocol/chain/errands.go", "if err != nil || e.shard.Erased() {", "if e.shard.Erased() {"}),
	broken("a sweep leaves an old note's copy", notDelivered, "is not deleted",
		edit{"protocol/chain/sweep.go", "c.sweepAfterSearch(unknown)", ""}),
	broken("an owner does not search the archive", notConsumed, "consumed twice",
		edit{"protocol/chain/horizon.go", "case len(unknown) == 0:", "case true:"}),
	broken("a search stays good after more is pruned", "TestAnOldNoteThatIsConsumedLateIsConsumedOnce", "wrong note delivered",
		edit{"protocol/chain/horizon.go", "found && (v.spent || v.through >= c.Cold.Searched)", "found"}),
	broken("an id is pruned before it is archived", "TestPruningKeepsAnOldIDThatIsNotArchivedYet", "stale read",
		edit{"protocol/chain/tidy.go", "return !t.recent[id]", "return true"}),
	broken("the horizon passes a note that waits", "TestABacklogAndTheFutureStayAboveTheHorizon", "cannot read that far back",
		edit{"protocol/chain/tidy.go", "min(t.below, c.oldestWaiting())", "t.below"}),
	broken("a move copies history into the reserve", "TestAMoveWaitsForRoomForItsHistory", "the history stays owed",
		edit{"protocol/tier/mend.go", "return moving && !d.shard.Current()", "return moving && false"}),
	broken("a pack is not read back", "TestNothingIsDroppedForAPackThatDoesNotReadBack", "history lost",
		edit{"protocol/pack/write.go", "err = a.Verify(p)", ""}),
	broken("a pack that is gone is not missed", getsItBack, "it owes the chain",
		edit{"protocol/tier/check.go", "k.gone[id] = true", "_ = id"}),
	broken("a restart forgets what is owed", getsItBack, "forgets no debt",
		edit{"protocol/tier/tier.go", "k.owed[h.Net.ShardOf(name)]++", ""}),
	broken("the last copy is dropped while it is owed", "TestWhatIsOwedIsNeitherDeniedNorDropped", "the store keeps",
		edit{"protocol/chain/tidy.go", "if c.Forest(c.name).Owed(c.Cold.Dropped) != nil {", "if false {"}),
	broken("two operators share an archive", "TestANodeWritesNothingToAnotherOperatorsArchive", "whose the archive is",
		edit{"protocol/pack/pack.go", "err == nil && !bytes.Equal(found, mark)", "false && !bytes.Equal(found, mark)"}),
	broken("a lane with a note passes for drained", "TestAWipedReplicaAsksForNoDrainedLane", "the note that waits",
		edit{"protocol/lane/drained.go", "if l.boxes.Drained(s.ID, p.Lane) {", "if l.boxes.Drained(s.ID, p.Lane) || true {"}),
	broken("dead lanes are listed to nobody", "TestDeadLanesLeaveMemoryAndAreStillListed", "after a wipe",
		edit{"protocol/lane/lengths.go", "if wantsDead || !t.allDead {", "if wantsDead && false {"}),
	broken("a dead lane is sealed", "TestADeadLaneLivesAgainWhenMoreOfItTurnsUp", "n1.0",
		edit{"protocol/lane/lengths.go", "isDead && p.Seq <= length {", "isDead {"},
		edit{"protocol/lane/repair.go", "if length, _ := sl.length(p.Lane); p.Seq <= length {", "if length, isDead := sl.length(p.Lane); isDead || p.Seq <= length {"}),
	broken("a hung archive passes for a sound one", "TestAnArchiveThatHangsIsReported", "the node says so",
		edit{"protocol/tier/tier.go", "k.hungAt != 0 &&", "false &&"}),
	broken("the binding is dropped", "TestKeptNotesAndBindingsStayInTheStore", "of a chain is missing",
		edit{"protocol/chain/tidy.go", "if number != binding {", "if number != binding || true {"}),
	broken("a transition with kept notes is dropped", "TestKeptNotesAndBindingsStayInTheStore", "of a chain is missing",
		edit{"protocol/chain/tidy.go", "first = min(first, kept)", ""}),
	broken("a payment bounces because its consumption is pruned", closedLongAgo, "bounce",
		edit{"protocol/bounce/bounce.go", "if j.awaitsSearch(test) {", "if false {"},
		edit{"protocol/bounce/bounce.go", "if !test.Knows(at.note) {", "if false {"}),
}
