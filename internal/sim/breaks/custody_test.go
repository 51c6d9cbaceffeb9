package breaks

var custody = []breakage{
	broken("a replaced key reads on", "TestARecoveryStopsTheOldKeyForGood", "wrong key served",
		edit{"format/custody.go", "return k.Generation >= generation && (", "return ("}),
	broken("a key claims in any generation", "TestAThiefCannotClaimAheadOfTheRecovery", "not a *wire.Problem",
		edit{"protocol/chain/custody.go", "case named && q.Claim", "case named && false && q.Claim"}),
	broken("a replica that missed the recovery key takes any claim", "TestAThiefCannotClaimAheadOfTheRecovery", "the write was admitted",
		edit{"protocol/chain/custody.go", "return high &&", "return high && false &&"}),
	broken("old votes grant a repeated claim", "TestAReplacedKeyIsNotGrantedItsOldClaimAgain", "wrong key served",
		edit{"protocol/chain/admit.go", "q.Claim == c.Claim && !q.current:", "q.Claim == c.Claim && false:"}),
	broken("any recovery key will do", "TestAThiefsOwnRecoveryKeyIsWorthless", "wrong key served",
		edit{"format/custody.go", "k.Generation == 0 || k.Recovery == recovery", "true"}),
	broken("a chain may change its recovery key", "TestAThiefsOwnRecoveryKeyIsWorthless", "wrong key wrote",
		edit{"format/custody.go", "return *k == *previous ||", "return k.Generation == 0 ||"}),
	broken("a signer needs no word from the recovery key", "TestAStrangersRecoveryKeySignsNothing", "not a *wire.Problem",
		edit{"format/custody.go", "net.Verify(k.Recovery, grant, k.ByRecovery) &&", ""}),
	broken("a signer needs no word from the desk's address", "TestAStrangersRecoveryKeySignsNothing", "not a *wire.Problem",
		edit{"format/custody.go", "net.Verify(desk, grant, k.ByAddress)", "true"}),
}
