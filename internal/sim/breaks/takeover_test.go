package breaks

const neverMoves = "never happened: n0.1 votes"

var takeovers = []breakage{
	broken("an outage counts towards the grace", "TestAnOutageGivesNoSiblingItsHoldersShard", "the sibling waits",
		edit{"protocol/placement/claim.go", "case catchup.Served:", "default:"}),
	broken("a holder is silent although its link answers", "TestAHolderThatServesIsNotReplaced", "the sibling waits",
		edit{"protocol/placement/plan.go", "replicas.Word(held.Node, held.Shard).Heard", "false"},
		edit{"protocol/placement/claim.go", "case taken || ", "case taken && false || "}),
	broken("a holder is silent although the peers hear it", "TestAHolderThatServesIsNotReplaced", "the sibling waits",
		edit{"protocol/catchup/prospect.go", "if w.Rival {", "if false {"}),
	broken("unproven peers let a node replace another", "TestADeadHolderIsNamedAfterAPowerCutOfAll", "the sibling waits",
		edit{"protocol/catchup/prospect.go", "return Needed", "return Served"},
		edit{"protocol/catchup/recover.go", " || u.agreesToMerge()", " || true"}),
	broken("a timeout passes for a lost disk", "TestNoTimeoutGivesUpTheLastCopy", "nobody votes",
		edit{"protocol/catchup/gather.go", "s.absent() && r.cannotSpare(index)", "false"}),
	broken("a lone node always waits for a rival", "TestALoneNodeThatThePeersNeedWaitsForNoRival", "within two simulated seconds",
		edit{"protocol/placement/claim.go", " || prospect == catchup.Needed", ""}),
	broken("a frozen source gives up with no peers to catch up from", "TestFrozenSourcesDoNotGiveUpOnHeirsThatAreLate", neverMoves,
		edit{"protocol/catchup/prospect.go", "return Hopeless", "return Served"},
		edit{"protocol/catchup/recover.go", " || u.agreesToMerge()", " || true"}),
	broken("a mere claim spoils a sound replica", "TestThreeTakeoversAtOnceLeaveAMajoritySound", "every operator votes",
		edit{"protocol/replica/epochs.go", "if contests {", "if contests && false {"}),
	broken("a stop does not wait for a move", "TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator", neverMoves,
		edit{"protocol/catchup/stop.go", "moving && waited < longestMove", "moving && false"}),
	broken("an heir knows only the peers that it has met", "TestAnHeirNamesTheRefereesThatItsSourceLastHeard", neverMoves,
		edit{"protocol/peers.go", "c.h.TellHeir(from, s.ID)", ""}),
	broken("a reboot casts doubt on a frozen source", "TestAFrozenSourceThatRebootsStillLeavesACurrentShard", neverMoves,
		edit{"protocol/replica/replica.go", "r.heir != 0 && kind == wire.Unproven", "false"}),
	broken("a marked source freezes", "TestACleanRebootAtAnyStepOfAMoveNeedsNoOtherOperator", neverMoves,
		edit{"protocol/peers.go", " && !s.Marked()", ""}),
}
