package link

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// A commuter has a new client for each visit.
type commuter struct {
	*testing.T
	paths
	now time.Time
}

func newCommuter(t *testing.T) *commuter { return &commuter{T: t, now: time.Unix(1e9, 0)} }

func (c *commuter) visit(after time.Duration, operator int, want time.Duration) plan {
	c.Helper()
	saved := codec.Encode(&c.paths)
	c.paths, c.now = paths{}, c.now.Add(after)
	if err := codec.Decode(saved, &c.paths); err != nil {
		c.Fatal(err)
	}
	p := c.plan(operator, c.now)
	if p.headStart != want {
		c.Fatalf("UDP has a head start of %v, want %v", p.headStart, want)
	}
	return p
}

func TestASpellOfSilenceDoesNotSendAWalletToTCP(t *testing.T) {
	c := newCommuter(t)
	c.visit(0, 0, firstHeadStart)
	c.carried(0)
	for range trustLasts {
		c.visit(time.Second, 0, trustedHeadStart)
	}
	for range 20 {
		c.visit(time.Second, 0, firstHeadStart)
	}
	if next := c.plan(1, c.now); next.headStart != 2*firstHeadStart {
		t.Errorf("a client's second ask has %v", next.headStart)
	}
}

func TestAWalletLearnsOfAnOperatorThatOpenedOnlyTCP(t *testing.T) {
	c := newCommuter(t)
	c.carried(1)
	for range blockedAfter {
		c.visit(time.Minute, 0, trustedHeadStart)
		c.carried(1)
	}
	probes := 0
	for range 10 * probeEvery {
		if c.visit(time.Minute, 0, 0).probe {
			probes++
		}
	}
	if probes < 10 || probes > 16 {
		t.Errorf("it probed %d times", probes)
	}
	c.visit(0, 1, trustedHeadStart)
	c.carried(0)
	c.visit(0, 0, trustedHeadStart)
}

func TestAWalletWhoseUDPIsBlockedWaitsLongOnce(t *testing.T) {
	c := newCommuter(t)
	c.carried(0)
	c.lostToTCP(0, c.visit(0, 0, trustedHeadStart))
	c.lostToTCP(0, c.visit(0, 0, firstHeadStart))
	c.visit(0, 0, 0)
}

func TestOnlyAnAskAfterAVisitOfTheSameClientIsFull(t *testing.T) {
	c := newCommuter(t)
	first, beside := c.visit(0, 0, firstHeadStart), c.plan(1, c.now)
	c.begun = true
	after, next := c.plan(2, c.now), c.visit(0, 0, firstHeadStart)
	if first.full || beside.full || !after.full || next.full {
		t.Errorf("the plans are %+v", []plan{first, beside, after, next})
	}
}
