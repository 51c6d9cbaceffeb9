package host

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// waitFor lets time pass in which some peers send heartbeats, but answer nothing.
func waitFor(h *Host, d time.Duration, alive []wire.NodeID) {
	h.Advance(h.Now + d)
	for _, id := range alive {
		h.Beat(id)
	}
}

func TestTheMajorityKeepsItsPacerWhileWritesWait(t *testing.T) {
	for name, alive := range map[string]int{"and another peer is slower still": 3, "and the others are gone": 2} {
		h, peers := firstOf(t, 5)
		slow, slower := h.peer(peers[1]), h.peer(peers[2])
		slow.spent, slow.unechoed = 2*leastCredit, []time.Duration{h.Now}
		slower.spent, slower.unechoed = mostCredit, []time.Duration{h.Now}
		h.Lose(peers[3])
		if alive == 2 {
			h.Lose(peers[2])
		}
		waitFor(h, 2*silentAfter, peers[:alive])
		if h.Headroom() > 0 || h.flow.pacer != slow {
			t.Errorf("a slow peer is needed, %s, but writes do not go by its credit", name)
		}
	}
}

// needing returns a node whose shard has a majority only with one of its last two peers.
func needing(t *testing.T) (h *Host, s *Replica, peers []wire.NodeID) {
	h, peers = firstOf(t, 5)
	s = h.AddShard(0)
	if s.Current() { // so it takes three peers
		t.Fatal("a new replica votes")
	}
	return h, s, peers
}

func TestNoLanesAreBegunForAPeerThatWouldSignTooLate(t *testing.T) {
	h, s, peers := needing(t)
	for _, id := range peers[2:] {
		p := h.peer(id)
		p.lagging, p.unechoed = true, []time.Duration{h.Now}
	}
	waitFor(h, wire.DoubtAfter, peers)
	if h.NeedsNewLanes(s) {
		t.Error("all open batches would be sent again, into queues that are too long already")
	}
	h.peer(peers[3]).hearEcho(h.Now, h.Now)
	if !h.NeedsNewLanes(s) {
		t.Error("none are begun once a queue is short")
	}
}

func TestNoNodeIsLeftApartOnTheOldWordOfASlowPeer(t *testing.T) {
	h, s, peers := needing(t)
	h.peer(peers[2]).unechoed = []time.Duration{h.Now}
	h.peer(peers[3]).apart, h.peer(peers[3]).lagging = true, true
	if h.Offer(s, peers[3]) {
		t.Error("it is sent writes while the others are level")
	}
	waitFor(h, silentAfter, peers)
	h.peer(peers[3]).hearEcho(h.Now, h.Now)
	if !h.Offer(s, peers[3]) {
		t.Error("it is sent no writes while the others cannot save them")
	}
}

func TestOnlyALaggardThatWritesWaitForHoldsThemUp(t *testing.T) {
	h, peers := firstOfThree(t)
	laggard := h.peer(peers[0])
	laggard.lagging, laggard.fresh, laggard.spent = true, true, 2*leastCredit
	holdsUp := func() bool {
		h.flow.stale = true
		h.measure()
		return h.holdsUpWrites(h.peer(peers[0]))
	}
	if holdsUp() {
		t.Error("it does while the majority can spare it")
	}
	h.Lose(peers[1])
	if !holdsUp() {
		t.Error("it does not while it is needed, and out of credit")
	}
	laggard.returned = laggard.spent
	waitFor(h, silentAfter, peers[:1])
	if holdsUp() {
		t.Error("it still does, long after it got credit again")
	}
}
