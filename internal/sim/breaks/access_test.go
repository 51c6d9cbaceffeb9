package breaks

var revocations = []breakage{
	broken("a node serves on the word of two", "TestANodeThatMissedARevocationLearnsItFromAnyMajority", "serves a revoked token",
		edit{"protocol/access/poll.go", "Len() >= a.h.Net.Majority()", "Len() >= a.h.Net.Majority()-1"}),
	broken("a disk that may be old vouches for revocations", "TestADiskThatMayBeOldSpeaksForNobody", "serves a revoked token",
		edit{"protocol/access/exchange.go", "if s.Current() {", "if s.Mine() != 0 {"}),
	broken("a replica catches up without revocations", "TestAReplicaThatGetsNoRevocationsDoesNotVote", "serves a revoked token",
		edit{"protocol/peers.go", "if !m.Last || from.Shard.Current() ||", "if true ||"}),
	broken("an old life confirms a revocation", "TestAnOutrankedReplicaConfirmsNoRevocation", "two voters make no revocation safe",
		edit{"protocol/access/poll.go", " && life.voted >= life.newest", ""}),
	broken("a revocation is confirmed before its fsync", "TestAHungDiskHoldsUpNoRevocationAndConfirmsNone", "only what is durable",
		edit{"protocol/access/exchange.go", "a.h.SendNode(from,", "a.h.SendUnsynced(from,"}),
	broken("a shard's holders tell each other nothing", "TestANodeThatIsNobodysContactHearsFromItsPartners", "a node that can save notes",
		edit{"protocol/access/spread.go", "!slices.Contains(nodes, partner)", "false && !slices.Contains(nodes, partner)"}),
	broken("an answer counts before its sender's revocations", "TestANodeThatWasCutOffAdmitsNoWriteOfARevokedToken", "the revoked token's write is declined",
		edit{"protocol/host/majority.go", " && !p.knowsMore", ""}),
	broken("a write that has waited outlives its token", "TestANodeThatWasCutOffAdmitsNoWriteOfARevokedToken", "the revoked token's write is declined",
		edit{"protocol/host/access.go", "h.Bars(token, from)", "false"}),
	broken("handovers stay out of the store", "TestAHandoverOutlivesItsFile", "the store has the handover",
		edit{"protocol/access/access.go", "return a.h.Net.Generation() > a.handovers", "return false"}),
}
