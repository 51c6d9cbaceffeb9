package placement

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

var hasNothing = host.Word{Heard: true, Told: true}

// caughtUpElsewhere is an epoch in which another disk has voted.
const caughtUpElsewhere = format.Epoch(513 << 32)

func TestAnOutageDoesNotCountTowardsTheGrace(t *testing.T) {
	b := newBench(t, 0, 2)
	delete(b.members, 1)
	b.prospect = catchup.Hopeless
	b.watch(2 * DefaultGrace)
	if id := share(1, 0, 1)[0]; !b.orders[id].Stuck {
		t.Fatal("it does not say that it is stuck")
	}
	b.prospect = catchup.Served
	b.watch(DefaultGrace - 1)
	b.expect("within a grace of the outage's end", replaced, nil)
	b.after(1)
	b.expect("afterwards", replaced, share(1, 0, 1))
}

func TestAPauseDoesNotCountTowardsTheGrace(t *testing.T) {
	b := newBench(t, 0, 2)
	delete(b.members, 1)
	b.after(0)
	b.after(time.Hour)
	b.after(settle)
	b.expect("after a pause", replaced, nil)
}

func TestAHolderThatSomebodyHearsIsNeverReplaced(t *testing.T) {
	for name, hear := range map[string]func(*bench){
		"this node, on its link": func(b *bench) { b.words[1] = host.Word{Heard: true} },
		"the other operators":    func(b *bench) { b.prospect = catchup.Taken },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 0, 2)
			delete(b.members, 1)
			hear(b)
			b.watch(3 * DefaultGrace)
			b.expect("with no gossip", held, share(0, 0, 1))
		})
	}
}

func TestAnOutrankedNodeGivesItsRivalAGrace(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.after(0)
	b.Outrank(own[0], caughtUpElsewhere)
	b.words[1] = host.Word{Heard: true, Told: true, Claimed: true}
	b.watch(2 * DefaultGrace)
	b.expect("while its rival answers", held, own[1:])
	delete(b.words, 1)
	b.watch(DefaultGrace - 1)
	b.expect("in its rival's grace", held, own[1:])
	b.after(1)
	b.expect("with no word of a rival", held, own)
}

func TestAFrozenSourceWaitsForItsHeir(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.after(0)
	b.shards[own[0]].FreezeFor(7)
	b.prospect = catchup.Hopeless
	b.watch(2 * DefaultGrace)
	b.expect("with nobody to catch up from", held, own[1:])
	b.prospect, b.words[1] = catchup.Served, host.Word{Heard: true, Told: true, Promised: true}
	b.watch(2 * DefaultGrace)
	b.expect("while the heir has its ticket", held, own[1:])
}

func TestShardsThatNobodyRemembersWaitForEveryKnownSibling(t *testing.T) {
	b := newBench(t, 2, 1)
	b.Table, b.Known, b.words[0] = NewTable(testShards), []uint32{0, 1, 2}, hasNothing
	b.watch(DefaultGrace - 1)
	b.expect("while one is silent", held, nil)
	b.words[1] = hasNothing
	b.after(0)
	b.expect("once all have answered", held, share(2, 0, 2))
}

func TestANodeClaimsNoShardOfASiblingThatOnlyItsPeersRemember(t *testing.T) {
	b := newBench(t, 2, 1)
	b.Table, b.company.Siblings = NewTable(testShards), []uint32{0, 1}
	b.words[0], b.words[1] = hasNothing, host.Word{Heard: true, Told: true, Claimed: true}
	b.watch(2 * DefaultGrace)
	b.expect("while that one has them", held, nil)
	b.words[1] = hasNothing
	b.after(0)
	b.expect("once it has none", held, share(2, 0, 2))
}

func TestANodeThatKnowsOfNoSiblingGivesThemTime(t *testing.T) {
	for wait, joins := range map[time.Duration]bool{unmet: false, DefaultGrace: true} {
		b := newBench(t, 1, 1)
		delete(b.members, 0)
		b.Table, b.Joins = NewTable(testShards), joins
		b.after(0)
		b.watch(wait - 1)
		b.expect("while gossip may yet tell", held, nil)
		b.after(1)
		b.expect("afterwards", held, share(1, 1))
	}
}

func TestReplicasAreAnnouncedWhenTheTableIsLost(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.Table, b.members[0] = NewTable(testShards), Member{Retiring: true}
	b.shards[own[0]].FreezeFor(7)
	for _, id := range own[1:] {
		b.shards[id].MarkStop(2)
	}
	if news := b.after(0); len(news) != len(own) {
		t.Fatalf("it announced %d of its %d replicas", len(news), len(own))
	}
}

func TestAWokenTwinLeavesItsReplacementAlone(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.after(0)
	b.Table.Merge(Holdings{{own[0], caughtUpElsewhere, 0, true}})
	b.words[1] = hasNothing
	b.watch(DefaultGrace - 1)
	b.expect("outranked under its own number", held, own[1:])
	if !b.Usurped() {
		t.Fatal("it has not noticed")
	}
}

func TestALargeOperatorsNodeAsksOnlyTheSilentNodesThatItWouldReplace(t *testing.T) {
	const founders = 32
	b := newBench(t, 0, founders)
	for node := range uint32(founders / 2) {
		delete(b.members, founders-1-node)
	}
	b.watch(unmet)
	if asked := union(b.asked); len(asked) > 2*testShards/(founders/2) {
		t.Fatalf("it asked %v", asked)
	}
}

func TestATicketKeepsAShardOnlyBesideAFrozenSource(t *testing.T) {
	b := newBench(t, 2, 1)
	b.Table, b.Known, b.prospect = NewTable(testShards), []uint32{0, 1, 2}, catchup.Hopeless
	b.words[0], b.words[1] = host.Word{Heard: true, Told: true, Promised: true}, host.Word{Heard: true, Told: true, Frozen: true}
	b.watch(DefaultGrace)
	b.expect("while the move can end", held, nil)
	b.words[1] = hasNothing
	b.after(0)
	b.expect("once its source has lost its disk", held, share(2, 0, 2))
}

// A loop that is held up between its turn's start and its Step takes an old word for a new one.
func TestASoleNodesFrozenSourceDistrustsAnEarlyWordOfItsHeir(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.Sole, b.words[1] = true, hasNothing
	b.after(0)
	b.shards[own[0]].FreezeFor(7)
	b.after(0)
	b.watch(unmet - 1)
	b.expect("while the word may be from before the ticket", held, own[1:])
	b.after(1)
	b.expect("once the heir must have lost it", held, own)
}
