package cluster

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
)

func TestOnlyALaterLifeThatNothingElseExplainsIsATwins(t *testing.T) {
	for name, c := range map[string]struct {
		hadSibling, hasSibling, siblingVotes bool
		superseded                           format.Shard
		peersName                            string
		twin                                 bool
	}{
		"a twin":                                {twin: true},
		"a sibling that had retired":            {hadSibling: true, siblingVotes: true},
		"a twin, after a sibling had retired":   {hadSibling: true, twin: true},
		"a sibling that it has never met":       {siblingVotes: true},
		"the seat's earlier holder's node":      {superseded: 1},
		"a retired sibling that has died since": {hadSibling: true, peersName: "a sibling"},
		"a twin, beside a dead sibling":         {hasSibling: true, peersName: "a twin", twin: true},
	} {
		var st standing
		well := sight{whole: true, writable: true, hasSibling: c.hadSibling}
		well.current.Add(0)
		st.take(well, time.Second)
		well.hasSibling = false
		st.take(well, time.Minute)
		for now := time.Minute; now < 2*time.Minute && !st.replaced; now += time.Second {
			told := func(format.Shard) bool { return c.siblingVotes && now > time.Minute } // the peers' word takes a moment
			named := func(format.Shard) (bool, bool) {
				return c.peersName == "a twin", c.peersName != "" && now > time.Minute
			}
			st.take(sight{superseded: []format.Shard{c.superseded}, hasSibling: c.hasSibling, successor: named, siblingVotes: told}, now)
		}
		if st.replaced != c.twin {
			t.Errorf("after %s took the shard, replaced is %v", name, st.replaced)
		}
	}
}

// A retired node that was paused or cut off has not been through a start, and its number may have been given away.
func TestARetiredNodeYieldsToAnyTwin(t *testing.T) {
	g := &siblings{Cluster: new(Cluster), final: true}
	if err := g.yieldToTwin(); err != nil {
		t.Fatalf("without a twin it ends with %v", err)
	}
	g.twin.Store(&twin{"127.0.0.1:7401", time.Now()})
	if err := g.yieldToTwin(); !errors.Is(err, ErrRetired) {
		t.Fatalf("beside a twin it ends with %v", err)
	}
}
