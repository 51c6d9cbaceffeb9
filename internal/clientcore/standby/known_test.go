package standby

import (
	"slices"
	"testing"
	"time"
)

func TestKnownAHostThatWasFencedWhileItRanIsSlowToTakeOver(t *testing.T) {
	var longest time.Duration
	forSeeds(t, func(s *site) {
		fenced := s.claimant
		rival := s.hosts[(slices.Index(s.hosts, fenced)+1)%len(s.hosts)]
		s.hosts, s.claimant, rival.believes = []*host{fenced, rival}, rival, true
		s.run(5 * time.Second)
		rival.dead = true
		longest = max(longest, s.untilCommit())
	})
	if longest <= 2*time.Second {
		t.Errorf("the head stood still for at most %v, so the known issue may be gone", longest)
	}
}
