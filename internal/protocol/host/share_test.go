package host

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// In an overload, writes keep the credit of a peer that is needed used up for as long as it lasts.
func TestPagesKeepTheirShareWhileWritesUseUpTheCredit(t *testing.T) {
	const page = 8 << 10
	for name, c := range map[string]struct {
		apart   bool
		granted int
		gets    bool
	}{
		"a small debt":                 {false, 2 * leastCredit, true},
		"a large debt of a quick peer": {true, 20 * leastCredit, true},
		"a large debt of a slow peer":  {true, 2 * leastCredit, false},
	} {
		h, peers := firstOfThree(t)
		p := h.peer(peers[0])
		p.lagging, p.apart, p.granted = true, c.apart, c.granted
		p.spent = uint64(h.credit(p))
		p.fresh = true // it signs for new lanes
		h.Lose(peers[1])
		if h.Headroom() > 0 || !h.holdsUpWrites(p) {
			t.Fatal("no write waits for the peer")
		}
		served := 0
		for question := range 1000 {
			h.ServePage(peers[0], question, func() int {
				served += page
				return page
			})
		}
		for range 20 {
			h.RunBackground()
			h.Close()
			h.Synced()
		}
		if served > 0 != c.gets || served > h.credit(p)/4+page || h.GetsFewPages(peers[0]) == c.gets {
			t.Errorf("%s got %d bytes of pages, with a credit of %d", name, served, h.credit(p))
		}
	}
}

func TestALaggardIsNeededThoughItsSiblingIsLevel(t *testing.T) {
	h, peers := firstOfThree(t)
	s := h.AddShard(0)
	s.Found()
	h.Advance(h.Now + aliveFor)
	sibling := wire.NodeID{Operator: peers[0].Operator, Index: 1}
	h.Offer(nil, sibling)
	h.peer(sibling).hearEcho(h.Now, h.Now)
	h.Beat(peers[0])
	h.Lose(peers[1])
	laggard := h.peer(peers[0])
	laggard.lagging = true
	h.peer(peers[1]).unechoed = []time.Duration{0}
	h.Offer(s, peers[0])
	h.measure()
	if h.flow.pacer != h.peer(sibling) || !h.needs(laggard) {
		t.Error("the only other voter of a shard passes for a spare")
	}
}

// After a power cut of all, a node votes in some shards, and falls behind in those, while others still wait for it.
func TestPagesDoNotRestForAReplicaThatItsShardWaitsFor(t *testing.T) {
	for _, othersVote := range []bool{true, false} {
		h, peers := firstOfThree(t)
		s := h.AddShard(0)
		s.Found()
		asker := h.peer(peers[0])
		asker.lagging, asker.apart = true, true
		asker.unready.Add(s.ID)
		if !othersVote {
			h.peer(peers[1]).unready.Add(s.ID)
		}
		h.measure()
		h.NoteRecovery(Source{NodeID: peers[0], Shard: s})
		if h.CanWait(peers[0]) != othersVote {
			t.Errorf("the others have a majority: %v; its pages can wait: %v", othersVote, !othersVote)
		}
	}
}

func TestPagesLeaveANodeItsLastCores(t *testing.T) {
	h, _ := firstOfThree(t)
	restAt := func(busy float64) time.Duration {
		h.SetBusy(busy, 2)
		return h.pageRest()
	}
	if spare, full := restAt(0.65), restAt(0.9); spare > pageTime/2 || full < 5*pageTime {
		t.Errorf("pages rest for %v with a third to spare, and for %v with a tenth", spare, full)
	}
	if lull := restAt(0.65); lull < 4*pageTime {
		t.Errorf("one lull cuts the rest to %v", lull)
	}
	if idle := restAt(0.2); idle != 0 {
		t.Errorf("an idle node rests for %v", idle)
	}
}
