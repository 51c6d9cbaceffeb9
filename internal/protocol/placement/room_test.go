package placement

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
)

const usualSize, hugeSize = 100, 1_000_000

// hearSizes tells the planner that one shard is huge, and that the others are not.
func (b *bench) hearSizes(huge format.Shard) {
	for id := range format.Shard(testShards) {
		b.MergeSizes(Sizes{{id, 1, usualSize}})
	}
	b.MergeSizes(Sizes{{huge, 2, hugeSize}, {huge, 1, usualSize}, {testShards, 1, usualSize}})
}

func TestATakeoverTakesOnlyTheShardsThatFit(t *testing.T) {
	b, theirs := newBench(t, 0, 2), share(1, 0, 1)
	delete(b.members, 1)
	b.hearSizes(theirs[0])
	b.SetRoom(3.5 * usualSize)
	b.watch(2 * DefaultGrace)
	b.expect("with room for three", replaced, theirs[1:4])
	b.SetRoom(3.5 * usualSize) // as they have yet to be copied
	b.after(0)
	b.expect("measured again", replaced, theirs[1:4])
	if !b.Cramped() {
		t.Fatal("it does not say that it lacks room")
	}
}

func TestNoShardMovesOntoALowDisk(t *testing.T) {
	b, own := newBench(t, 1, 1), share(1, 0, 1)
	b.SetRoom(0)
	b.watch(2 * settle)
	b.expect("with no room, and no size known", moved, nil)
	b.hearSizes(own[0])
	b.SetRoom(1.5 * usualSize)
	b.after(0)
	b.expect("with a little, beside a full sibling", moved, own[1:2])
}

func TestAHugeShardMovesOnlyWhereItFits(t *testing.T) {
	nodes, theirs, own := []uint32{0, 1}, share(0, 0, 1)[0], share(1, 0, 1)
	for name, c := range map[string]struct {
		founders int
		source   Member
		pins     Pins
		shard    format.Shard
	}{
		"from a retiring node": {2, Member{Retiring: true}, Pins{}, theirs},
		"to a new node":        {1, Member{}, Pins{}, own[0]},
		"pinned here":          {2, Member{}, Pins{Version: 1, Nodes: nodes, List: []Pin{{theirs, 0, 1}}}, theirs},
		"pinned away no more":  {2, Member{}, Pins{Version: 1, Nodes: nodes}, own[0]},
		"pinned to a new node": {1, Member{}, Pins{Version: 1, Nodes: nodes, List: []Pin{{theirs, 0, 1}}}, theirs},
	} {
		for room, fits := range map[int64]bool{hugeSize: false, 2 * hugeSize: true} {
			b := newBench(t, 1, c.founders)
			b.Table[c.shard].Node, b.shards[c.shard], b.members[0] = 0, nil, c.source
			b.Pins.Merge(c.pins)
			b.hearSizes(c.shard)
			b.SetSize(own[len(own)-1], 2*hugeSize) // so no average tells anything
			b.SetRoom(room)
			b.watch(2 * settle)
			if moved(b.orders[c.shard]) != fits {
				t.Errorf("%s, with room for %d bytes: it moves: %v", name, room, !fits)
			}
		}
	}
}

func TestAShardOfUnknownSizeCountsAsTheMean(t *testing.T) {
	b, theirs := newBench(t, 0, 2), share(1, 0, 1)
	delete(b.members, 1)
	b.SetSize(share(0, 0, 1)[0], usualSize)
	b.SetRoom(2.5 * usualSize)
	b.watch(2 * DefaultGrace)
	b.expect("with room for two", replaced, theirs[:2])
}

func TestAHoldersSizeOutranksWhatItHasHeard(t *testing.T) {
	holder, sibling := newBench(t, 0, 2), newBench(t, 1, 2)
	sibling.MergeSizes(Sizes{{0, 9, hugeSize}})
	holder.MergeSizes(sibling.Sizes())
	holder.SetSize(0, usualSize)
	sibling.MergeSizes(holder.Sizes())
	if got := sibling.Sizes()[0].Bytes; got != usualSize {
		t.Fatalf("the sibling takes it for %d bytes", got)
	}
}
