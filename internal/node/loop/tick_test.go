package loop

import (
	"testing"
	"time"
)

func TestANodeThatCanAffordItHasTheShortestTick(t *testing.T) {
	for _, s := range []strain{{nodes: 1}, {nodes: 4, busy: 0.3, crowding: 0.1, awaited: 40_000}} {
		if tick := s.tick(); tick != shortestTick {
			t.Errorf("%+v has a tick of %v", s, tick)
		}
	}
}

func TestEachStrainLengthensTheTickWithinItsLimit(t *testing.T) {
	for s, limit := range map[strain]int64{
		{nodes: 1, busy: 1.2}:        int64(2 * time.Millisecond),
		{nodes: 200}:                 int64(mostLinkedTick),
		{nodes: 20, crowding: 1e3}:   int64(20 * crowdingPerNode),
		{nodes: 1000, crowding: 1e3}: int64(longestTick),
	} {
		if tick := s.tick(); int64(tick) != limit {
			t.Errorf("%+v has a tick of %v", s, tick)
		}
	}
}

func TestOnlyABusyNodeWithADistantMajorityTicksMoreSlowly(t *testing.T) {
	for s, want := range map[strain]time.Duration{
		{nodes: 1, busy: 0.2, answer: time.Second}:         shortestTick,
		{nodes: 1, busy: 1, answer: 5 * time.Millisecond}:  busyTick,
		{nodes: 1, busy: 1, answer: 18 * time.Millisecond}: 3 * time.Millisecond,
		{nodes: 1, busy: 1, answer: time.Second}:           distantTick,
	} {
		if tick := s.tick(); tick != want {
			t.Errorf("%+v has a tick of %v, and not %v", s, tick, want)
		}
	}
}

func TestOnACrowdedMachineTheNodesThatClientsWaitForTickFastest(t *testing.T) {
	wallets, desk := strain{nodes: 200, crowding: 3}, strain{nodes: 200, crowding: 3, awaited: 1500}
	if 5*desk.tick() > wallets.tick() {
		t.Errorf("a desk's node has a tick of %v, and a node of wallets %v", desk.tick(), wallets.tick())
	}
}
