package placement

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestATakeoverTakesOnlyTheShardsThatFit(t *testing.T) {
	b, theirs := newBench(t, 0, 2), share(1, 0, 1)
	delete(b.members, 1)
	b.SetRoom(Room{Shards: 3.5})
	b.watch(2 * DefaultGrace)
	b.expect("with room for three", replaced, theirs[:3])
	b.SetRoom(Room{Shards: 3.5}) // as they have yet to be copied
	b.after(0)
	b.expect("measured again", replaced, theirs[:3])
	if !b.Cramped() {
		t.Fatal("it does not say that it lacks room")
	}
}

func TestNoShardMovesOntoALowDisk(t *testing.T) {
	b := newBench(t, 1, 1)
	b.SetRoom(Room{Shards: 0})
	b.watch(2 * settle)
	b.expect("with no room", moved, nil)
	b.SetRoom(Room{Shards: 0.5})
	b.after(0)
	b.expect("with a little", moved, share(1, 0, 1)[:1])
}

func TestNoShardMovesFromARetiringSiblingWhoseHotShardWouldNotFit(t *testing.T) {
	b := newBench(t, 1, 1)
	b.members[0] = Member{Retiring: true}
	b.SetRoom(Room{Shards: 10, Excess: map[uint32]float64{0: 10}})
	b.watch(2 * settle)
	b.expect("with room for the usual ones", moved, nil)
	b.SetRoom(Room{Shards: 10.5, Excess: map[uint32]float64{0: 10, 2: 100}})
	b.after(0)
	b.expect("with room for that one too", moved, share(1, 1)[:1])
}

func TestANewNodeNeedsNoRoomForAllThatItsSiblingHolds(t *testing.T) {
	b := newBench(t, 1, 1)
	b.SetRoom(Room{Shards: 0.5, Excess: map[uint32]float64{0: 10}})
	b.watch(2 * settle)
	b.expect("beside a full sibling", moved, share(1, 0, 1)[:1])
}

func TestNoShardMovesByLoadFromASiblingWhoseHotShardWouldNotFit(t *testing.T) {
	nodes, theirs, own := []uint32{0, 1}, share(0, 0, 1)[0], share(1, 0, 1)[0]
	for name, c := range map[string]struct {
		founders int
		pins     []Pin
		shard    format.Shard
	}{
		"pinned here":          {2, []Pin{{theirs, 0, 1}}, theirs},
		"pinned away no more":  {2, nil, own},
		"pinned to a new node": {1, []Pin{{theirs, 0, 1}}, theirs},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 1, c.founders)
			b.Table[c.shard].Node, b.shards[c.shard] = 0, nil
			b.Pins.Merge(Pins{Version: 1, Nodes: nodes, List: c.pins})
			b.SetRoom(Room{Shards: 10, Excess: map[uint32]float64{0: 10}})
			b.watch(2 * settle)
			if moved(b.orders[c.shard]) {
				t.Fatal("it moves with room for the usual ones alone")
			}
			b.SetRoom(Room{Shards: 100, Excess: map[uint32]float64{0: 10}})
			b.after(0)
			if !moved(b.orders[c.shard]) {
				t.Fatal("it does not move with room for a hot one")
			}
		})
	}
}

// Another operator's pins for the same nodes can come before the new node has its share.
func TestANewNodeRelievesAFullSiblingDespitePins(t *testing.T) {
	b, own := newBench(t, 1, 1), share(1, 0, 1)
	b.Pins.Merge(Pins{Version: 1, Nodes: []uint32{0, 1}})
	b.watch(settle / 2)
	tight := Room{Shards: 0.5, Excess: map[uint32]float64{0: 10}}
	for i, id := range own {
		b.SetRoom(tight)
		b.watch(settle)
		b.expect("beside a full sibling", moved, own[i:i+1])
		b.becomeCurrent(id, format.FirstEpoch+1)
		b.after(0)
	}
	b.after(0)
	b.Table[own[0]].Node, b.shards[own[0]] = 0, nil // as if it had been pinned there
	b.SetRoom(tight)
	b.watch(settle)
	b.expect("once it has had its share", moved, nil)
}
