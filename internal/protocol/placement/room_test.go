package placement

import "testing"

func TestATakeoverTakesOnlyTheShardsThatFit(t *testing.T) {
	b, theirs := newBench(t, 0, 2), share(1, 0, 1)
	delete(b.members, 1)
	b.SetRoom(3.5)
	b.watch(2 * DefaultGrace)
	b.expect("with room for three", replaced, theirs[:3])
	b.SetRoom(3.5) // as they have yet to be copied
	b.after(0)
	b.expect("measured again", replaced, theirs[:3])
	if !b.Cramped() {
		t.Fatal("it does not say that it lacks room")
	}
}

func TestNoShardMovesOntoALowDisk(t *testing.T) {
	b := newBench(t, 1, 1)
	b.SetRoom(0)
	b.watch(2 * settle)
	b.expect("with no room", moved, nil)
	b.SetRoom(0.5)
	b.after(0)
	b.expect("with a little", moved, share(1, 0, 1)[:1])
}
