package host

import (
	"math"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/replica"
)

func TestOnlyHeavyRepairOfACurrentReplicaIsLagging(t *testing.T) {
	for name, c := range map[string]struct {
		kind    wire.Kind
		entries uint64 // every 10 ms, for a second
		lags    bool
	}{
		"a trickle":      {wire.Current, 10, false},
		"a long gap":     {wire.Current, 50, true},
		"an absurd gap":  {wire.Current, math.MaxUint64, true},
		"a new disk's":   {wire.Bad, 1000, false},
		"nothing missed": {wire.Current, 0, false},
	} {
		h, s := new(Host), replica.New(&replica.Node{Save: func(*Replica) {}}, 0, 1)
		if c.kind == wire.Current {
			s.Found()
		}
		for range 100 {
			h.Advance(h.Now + 10*time.Millisecond)
			h.Missed(s, c.entries)
		}
		if h.Lagging() != c.lags {
			t.Errorf("%s: lagging is %v", name, h.Lagging())
		}
		h.Advance(h.Now + 2*lagsOver)
		if h.Lagging() != c.lags {
			t.Errorf("%s: after a pause in the repair, lagging is %v", name, h.Lagging())
		}
		h.Levelled()
		if h.Lagging() {
			t.Errorf("%s: it still turns clients away after the repair", name)
		}
	}
}

// No timer was due during the turn, so only the open round shows that the probes have yet to leave.
func TestAPeerIsNotBlamedForAProbeThatALongTurnKeptBack(t *testing.T) {
	h, p := new(Host), new(peer)
	h.Advance(time.Second)
	p.showLife(h.Now)
	h.expect(wire.NodeID{Operator: 1}, p)
	h.Advance(h.Now + wire.DeclineAfter)
	if !h.mayBeThere(p) {
		t.Error("it is taken for gone")
	}
}
