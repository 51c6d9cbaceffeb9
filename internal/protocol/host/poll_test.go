package host

import (
	"testing"
	"time"
)

func TestAPollTurnsToASpareOnlyIfThatCouldHelp(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip    time.Duration
		apart, asked bool
	}{
		"the others are usually prompt": {askAgain / 10, false, true},
		"all are slow":                  {2 * askAgain, false, false},
		"the spare stays apart":         {askAgain / 10, true, false},
	} {
		h, peers := firstOfThree(t)
		s := h.AddShard(0)
		s.Found()
		for _, id := range peers {
			h.peer(id).delay = c.roundTrip
		}
		first, spare := peers[0].Operator, peers[1].Operator
		h.peer(peers[1]).apart, h.flow.stale = c.apart, true
		asked := false
		new(Polls[int]).Start(h, s, func(operator uint8) bool { return operator == first },
			func(_ uint64, wanted func(uint8) bool) { asked = asked || wanted(spare) }, func(bool) {})
		h.Advance(h.Now + askAgain)
		if asked != c.asked {
			t.Errorf("%s, and the spare is asked: %v", name, asked)
		}
	}
}
