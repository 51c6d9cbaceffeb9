package breaks

const (
	owesAndVotes = "TestAReplicaThatOwesThePastVotesAndMissesNoDuplicate"
	futureIDs    = "TestABaseHoldsTheIDsThatAreDatedInTheFuture"
	lastCopy     = "TestATailThatIsTheLastCopyIsNotSkipped"
	keptPastBase = "TestASkipDeletesNoNoteThatIsToBeKept"
)

var skips = []breakage{
	broken("a skip leaves the horizon where it was", futureIDs, "stale read",
		edit{"protocol/chain/skip.go", "max(c.Cold.Horizon, pack.Rank(base.Horizon))", "max(c.Cold.Horizon)"}),
	broken("what is skipped has consumed nothing", owesAndVotes, "consumed twice",
		edit{"protocol/pack/ref.go", "ids: span{0, math.MaxUint64}, ", ""}),
	broken("a base has no ids", futureIDs, "stale read",
		edit{"protocol/chain/skip.go", "c.takeSpent(base.Spent, last)", "c.takeSpent(nil, last)"}),
	broken("a search stays good after a skip", "TestASkipEndsWhatEarlierSearchesFound", "stale read",
		edit{"protocol/chain/skip.go", "= last, last, last", "= last, last, c.Cold.Searched"}),
	broken("a base has no outputs", "TestABaseHoldsTheBindingAndThePaymentsThatWait", "it holds the payment",
		edit{"protocol/chain/skip.go", "c.takeOutputs(base.Outputs)", ""}),
	broken("a base has ids that were consumed after it", keptPastBase, "kept note deleted",
		edit{"protocol/chain/base.go", "{ return later[id] }", "{ return false }"}),
	broken("a base passes over kept notes", keptPastBase, "kept note",
		edit{"protocol/chain/tidy.go", "first = min(first, kept)", ""}),
	broken("a skip drops the tail", lastCopy, "history lost",
		edit{"protocol/chain/base.go", "m.Last > after,", ""},
		edit{"protocol/chain/follow.go", "held = m.Last", ""},
		edit{"protocol/chain/skip.go", "if len(c.tail) > 0 ||", "if c.truncate(c.committed());"}),
	broken("a replica with a hole gives nothing past it", lastCopy, "not a *format.Stretch",
		edit{"protocol/chain/cold.go", "next <= last+1", "false"}),
	broken("what a skip leaves behind is not served", "TestThreeSurvivorsThatAllSkippedMendEachOther", "has the debts that it should",
		edit{"protocol/chain/cold.go", "block != nil && block.First() == from", "false"}),
	broken("what a skip leaves behind is dropped while history is owed", "TestWhatASkipLeavesBehindStaysUntilItIsArchived", "it keeps what it had",
		edit{"protocol/chain/skip.go", " || c.Forest(c.name).Owed(0) != nil", ""}),
	broken("an heir takes over while it owes", "TestASourceServesUntilItsHeirOwesNothing", "does not vote",
		edit{"protocol/catchup/recover.go", "u.h.Owes(r.ID)", "false"}),
	broken("an heir does not list the packs that it shares", "TestAShardMovesWithinOneArchiveWithNoCopy", "it lists the packs",
		edit{"protocol/tier/share.go", "d.list(p)", "_ = p"}),
}
