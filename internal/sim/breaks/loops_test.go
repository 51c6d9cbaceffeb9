package breaks

var loops = []breakage{
	broken("empty loops claim on each other's word", "TestEmptyLoopsDoNotClaimOnEachOthersWord", "they wait for the other node",
		edit{"protocol/placement/claim.go", "return !p.isMate(node)", "return true"}),
	broken("a loop takes its mate for a sibling that knows who holds what", "TestAnEmptyLoopThatKnowsOnlyItsMateSparesNoSibling", "it waits for the other node",
		edit{"protocol/catchup/gather.go", "!u.reachesOut(u.siblings.known)", "len(u.siblings.known) == 0"}),
	broken("an overdrawn loop refuses its mate's outputs", "TestAnOverdrawnLoopTakesItsMatesOutputs", "the output is stored at its first sending",
		edit{"protocol/calls.go", "caller.Node.Node() != c.h.Self.Node()", "true"}),
	broken("a loop goes on paying an overdrawn mate", "TestNoLoopAdmitsATransitionWhileItsMateIsOverdrawn", "the transition waits",
		edit{"node/admit/load.go", "p.pays && load.Overdrawn", "false"}),
}
