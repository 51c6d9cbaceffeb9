package mailbox

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAnAgeIsNeverTooHighAndHardlyTooLow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var a ages
	var arrived []time.Duration
	var now time.Duration
	for range 200_000 {
		now += time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(16)))
		arrived = append(arrived, now)
		a.add(milestone{uint64(len(arrived)), now})
	}
	if len(a) > mostAges {
		t.Errorf("it holds %d milestones", len(a))
	}
	for arrival, at := range arrived {
		if got, want := a.of(uint64(arrival), now), now-at; got > want || got < want-want/(ageSteps-1)-finestAge {
			t.Fatalf("run %d has waited %v, and is said to have waited %v", arrival, want, got)
		}
	}
}
