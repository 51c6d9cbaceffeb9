package breaks

const (
	owesAndVotes = "TestAReplicaThatOwesThePastVotesAndMissesNoDuplicate"
	futureIDs    = "TestABaseHoldsTheIDsThatAreDatedInTheFuture"
	lastCopy     = "TestATailThatIsTheLastCopyOutlastsASkip"
	allSkipped   = "TestThreeSurvivorsThatAllSkippedMendEachOther"
	laggardVotes = "TestANeededLaggardVotesWithoutThePastOrTheNotes"
	recentNote   = "TestAWipedReplicaNeedsNoArchiveForARecentNote"
	keptPastBase = "TestASkipDeletesNoNoteThatIsToBeKept"
)

var skips = []breakage{
	broken("a skip leaves the horizon where it was", futureIDs, "stale read",
		edit{"protocol/chain/skip.go", "max(c.Gap.Horizon, pack.Rank(base.Horizon))", "max(c.Gap.Horizon)"}),
	broken("what is skipped has consumed nothing", owesAndVotes, "consumed twice",
		edit{"protocol/pack/ref.go", "ids: span{0, math.MaxUint64}, ", ""}),
	broken("a base has no ids", futureIDs, "stale read",
		edit{"protocol/chain/skip.go", "c.takeSpent(base.Spent, last)", "c.takeSpent(nil, last)"}),
	broken("a search stays good after a skip", "TestASkipEndsWhatEarlierSearchesFound", "stale read",
		edit{"protocol/chain/gap.go", "= last, last, last", "= last, last, k.Searched"}),
	broken("a base has no outputs", "TestABaseHoldsTheBindingAndThePaymentsThatWait", "it holds the payment",
		edit{"protocol/chain/skip.go", "c.takeOutputs(base.Outputs)", ""}),
	broken("a base has ids that were consumed after it", keptPastBase, "kept note deleted",
		edit{"protocol/chain/base.go", "{ return later[id] }", "{ return false }"}),
	broken("a base passes over kept notes", keptPastBase, "kept note",
		edit{"protocol/chain/tidy.go", "first = min(first, kept)", ""}),
	broken("a skip drops the tail", lastCopy, "history lost",
		edit{"protocol/chain/skip.go", "c.setAside(c.committed())", "c.truncate(c.committed())"}),
	broken("a replica with a tail cannot skip", "TestAnOldTailStopsNoChain", "not a *format.Stretch",
		edit{"protocol/chain/skip.go", "if c.committed() < base.After ||", "if len(c.tail) > 0 || c.committed() < base.After ||"}),
	broken("a tail that is set aside passes for committed", "TestATailThatIsSetAsideIsNotTakenForCommitted", "bad certificate",
		edit{"protocol/chain/skip.go", " || t.Hash(cs.h.Net) != hash", ""}),
	broken("a replica with a hole gives nothing past it", lastCopy, "has the debts that it should",
		edit{"protocol/chain/cold.go", "next <= last+1", "false"}),
	broken("a gap is filled without its ids", allSkipped, "stale read",
		edit{"protocol/chain/gap.go", "c.takeSpent(ids, c.Merged)", ""}),
	broken("hot history is owed to the archive", allSkipped, "has the debts that it should",
		edit{"protocol/chain/skip.go", "if !base.Hot {", "if true {"}),
	broken("a gap keeps its chain in the store for good", "TestAGapThatNobodyFillsKeepsNoChainOutOfTheArchive", "has dropped the transition",
		edit{"protocol/chain/gap.go", "c.Gap.Aged = true", ""}),
	broken("a base for dropped history hides recent ids", recentNote, "cannot read that far back",
		edit{"protocol/chain/base.go", "c.Cold.Reach <= horizon", "false"}),
	broken("a base for dropped history has no horizon", recentNote, "stale read",
		edit{"protocol/chain/tidy.go", "c.Cold.Reach = t.reach", ""}),
	broken("a gap is filled onto a full disk", "TestAGapWaitsForRoom", "stores none of it",
		edit{"protocol/tier/refill.go", "k.lanes.StoresPage(s) && ", ""}),
	broken("a laggard waits for the past", laggardVotes, "only the head",
		edit{"protocol/chain/base.go", "c.needs(to)", "false"}),
	broken("a laggard waits for the notes", laggardVotes, "needs no page",
		edit{"protocol/chain/log.go", "c.h.LacksRuns()", "false"}),
	broken("what a skip leaves behind is not served", allSkipped, "has the debts that it should",
		edit{"protocol/chain/cold.go", "block != nil && block.First() == from", "false"}),
	broken("what a skip leaves behind is dropped while history is owed", "TestWhatASkipLeavesBehindStaysUntilItIsArchived", "it keeps what it had",
		edit{"protocol/chain/skip.go", " || c.Forest(c.name).Owed(0) != nil", ""}),
	broken("a late page goes on joining blocks", "TestAPageJoinsNoBlocksOnceTheArchiveHasMadeItLate", "a late page has one block",
		edit{"protocol/read/history.go", "late.Store(true)", ""}),
	broken("an heir takes over while it owes", "TestASourceServesUntilItsHeirOwesNothing", "does not vote",
		edit{"protocol/catchup/recover.go", "u.h.Owes(r.ID)", "false"}),
	broken("an heir does not list the packs that it shares", "TestAShardMovesWithinOneArchiveWithNoCopy", "it lists the packs",
		edit{"protocol/tier/reuse.go", "d.list(p)", "_ = p"}),
}
