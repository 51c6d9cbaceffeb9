package breaks

var spares = []breakage{
	broken("the spares are never asked", "TestTheSparesVoteWhenTheVotersAreSlow", "stand in at once",
		edit{"protocol/chain/chain.go", "c.askSparesIfLate()", ""}),
	broken("a voter that is behind is waited for", "TestTheSparesVoteAtOnceWhenTheVotersAreBehind", "stand in at once",
		edit{"protocol/chain/read.go", "c.askSpares()", ""}),
	broken("a spare is not sent the entry", "TestOnlyAMajorityVotesForAWalletsWriteAndAllHaveIt", "where the owner does",
		edit{"protocol/chain/announce.go", "c.forSpares(m)", "m"}),
	broken("a spare is not sent the claim", "TestOnlyAMajorityVotesForAWalletsWriteAndAllHaveIt", "where the owner does",
		edit{"protocol/chain/announce.go", "c.claim(m.Claim)", ""}),
	broken("a spare is never sent the outputs", "TestASpareKeepsTheOutputsThatAreNotDelivered", "could deliver them",
		edit{"protocol/chain/spares.go", "slices.Contains(m.Delivered, entry.Number)", "!slices.Contains(m.Delivered, 0)"}),
	broken("a record at rest outlives its shard", "TestARecordAtRestLeavesWithItsShard", "",
		edit{"protocol/chain/chain.go", "cs.resting.Purge()", ""}),
	broken("a record at rest outlives a change", "TestAFetchLearnsOfAMissedCommitToAChainAtRest", "",
		edit{"protocol/chain/chain.go", "c.resting.forget(c.name)", ""}),
}
