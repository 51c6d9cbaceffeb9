package standby

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	tick      = 10 * time.Millisecond
	claimTime = 200 * time.Millisecond // from deciding to the first commit
)

type host struct {
	*Watch
	dead       bool
	believes   bool // that it is active
	began      time.Time
	nextCommit time.Time
}

// A site is three hosts of one chain, whose mailbox is never empty.
type site struct {
	now       time.Time
	hosts     []*host
	claimant  *host
	head      uint64
	takeovers int

	idle, noReads, noWrites bool
	lookTime                time.Duration
	commitEvery             time.Duration
}

func newSite(seed uint64) *site {
	s := &site{now: time.Unix(1e9, 0), lookTime: 2 * tick, commitEvery: Beat}
	for i := range uint64(3) {
		s.hosts = append(s.hosts, &host{Watch: New(rand.New(rand.NewPCG(seed, i))), began: s.now})
	}
	s.run(5 * time.Minute)
	s.takeovers = 0
	return s
}

func (s *site) run(span time.Duration) {
	for end := s.now.Add(span); s.now.Before(end); s.now = s.now.Add(tick) {
		for _, h := range s.hosts {
			s.step(h)
		}
	}
}

func (s *site) step(h *host) {
	if !h.dead && h.believes && s.now.Sub(h.began) >= time.Second+s.lookTime { // the active host looks too
		h.Saw(Look{Began: h.began.Add(time.Second), Ended: s.now, Failed: s.noReads, Head: s.head, Waiting: !s.idle})
		h.began = s.now
	}
	switch {
	case h.dead:
	case !h.believes:
		if s.now.Sub(h.began) < s.lookTime {
			return
		}
		if h.Saw(Look{Began: h.began, Ended: s.now, Failed: s.noReads, Head: s.head, Waiting: !s.idle}) {
			s.claimant, h.believes, h.nextCommit = h, true, s.now.Add(claimTime)
			s.takeovers++
		}
		h.began = s.now.Add(LookEvery)
	case s.noReads:
		h.nextCommit = s.now.Add(2 * time.Second) // it pauses between tries
	case s.now.Before(h.nextCommit) || s.idle && s.head > 0:
	case s.claimant != h:
		h.believes, h.began = false, s.now
		h.Lost(s.now)
	case !s.noWrites:
		s.head, h.nextCommit = s.head+1, s.now.Add(s.commitEvery)
	}
}

// untilCommit returns how long the head stands still.
func (s *site) untilCommit() time.Duration {
	began := s.now
	for head := s.head; s.head == head && s.now.Sub(began) < time.Hour; {
		s.run(tick)
	}
	return s.now.Sub(began)
}

func forSeeds(t *testing.T, test func(*site)) {
	for seed := uint64(0); seed < 50 && !t.Failed(); seed++ {
		test(newSite(seed))
	}
}

func TestEachDeadHostIsReplacedWithinTwoSeconds(t *testing.T) {
	forSeeds(t, func(s *site) {
		for range 2 {
			s.claimant.dead = true
			if still := s.untilCommit(); still > 2*time.Second {
				t.Errorf("the head stood still for %v", still)
			}
			s.run(time.Minute)
		}
	})
}

func TestAHostThatWasFrozenReplacesItsSuccessorWithinTwoSeconds(t *testing.T) {
	forSeeds(t, func(s *site) {
		for range 8 {
			frozen := s.claimant
			frozen.dead = true
			if still := s.untilCommit(); still > 2*time.Second {
				t.Errorf("the head stood still for %v", still)
			}
			s.run(2 * time.Second)
			frozen.dead = false
			s.run(5 * time.Second)
		}
	})
}

func TestADeadHostIsReplacedWhileOperatorsAreSlow(t *testing.T) {
	for _, quickFor := range []time.Duration{0, 2500 * time.Millisecond} {
		forSeeds(t, func(s *site) {
			s.claimant.dead = true
			head := s.head
			for end := s.now.Add(15 * time.Second); s.now.Before(end); {
				s.lookTime = 1300 * time.Millisecond
				s.run(s.lookTime + 2*LookEvery)
				s.lookTime = 2 * tick
				s.run(quickFor)
			}
			if s.head == head {
				t.Errorf("with quick looks for %v between slow ones, no host took over", quickFor)
			}
		})
	}
}

func TestAHealthyHostKeepsItsChain(t *testing.T) {
	for name, trouble := range map[string]func(*site){
		"idle minutes": func(s *site) { s.idle = true; s.run(10 * time.Minute); s.idle = false },
		"outages": func(s *site) {
			for span := 200 * time.Millisecond; span < time.Minute; span *= 2 {
				s.noReads = true
				s.run(span)
				s.noReads = false
				s.run(10 * time.Second)
			}
		},
		"slow operators": func(s *site) { s.lookTime, s.commitEvery = 900*time.Millisecond, 3400*time.Millisecond },
	} {
		forSeeds(t, func(s *site) {
			trouble(s)
			s.run(time.Minute)
			if s.takeovers > 0 {
				t.Errorf("%s cost %d takeovers", name, s.takeovers)
			}
		})
	}
}

func TestHostsBackOffWhileOperatorsTakeNoWrites(t *testing.T) {
	forSeeds(t, func(s *site) {
		s.noWrites = true
		s.run(time.Minute)
		s.takeovers = 0
		s.run(10 * time.Minute)
		if s.takeovers > 40 {
			t.Errorf("ten minutes cost %d takeovers", s.takeovers)
		}
		s.noWrites = false
		if still := s.untilCommit(); still > time.Second {
			t.Errorf("writes resume after %v", still)
		}
		s.run(3 * time.Minute)
		s.claimant.dead = true
		if still := s.untilCommit(); still > 2*time.Second {
			t.Errorf("three minutes later, a takeover takes %v", still)
		}
	})
}

func TestOnlyAHostThatWroteTheHeadStartsAtOnce(t *testing.T) {
	now := time.Unix(1e9, 0)
	for head, want := range map[uint64]bool{7: true, 8: false} {
		w := New(rand.New(rand.NewPCG(1, 1)))
		w.Wrote(7)
		look := Look{Began: now, Ended: now, Head: head}
		if w.Saw(Look{Began: now, Ended: now, Failed: true}) || w.Saw(look) != want || w.Saw(look) {
			t.Errorf("with the head at %d, it must take over at the first answer alone: %v", head, want)
		}
	}
}
