package placement

import "testing"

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
