package cluster

import (
	"time"

	"noterelay.example/noterelay/internal/format"
)

const (
	awaitWeights = 50 * time.Millisecond // which is enough for a small store
	scaleRest    = 500                   // times as long as weighing took, before it is done again
	longestRest  = 10 * time.Minute
)

// weights is the bytes of each shard's tables, by loop.
type weights []map[format.Shard]uint64

// A scale weighs the tables on a goroutine of its own. A large store takes seconds, most of all just after a start,
// and no replica catches up until it has had its first orders.
type scale struct {
	last     weighing
	underWay chan weighing
}

type weighing struct {
	weights
	nextDue time.Time
}

func (s *scale) weighIfDue(weigh func() weights) {
	began := time.Now()
	if s.underWay != nil || began.Before(s.last.nextDue) {
		return
	}
	done := make(chan weighing, 1)
	go func() {
		all := weigh()
		done <- weighing{all, began.Add(min(scaleRest*time.Since(began), longestRest))}
	}()
	select {
	case s.last = <-done:
	case <-time.After(awaitWeights):
		s.underWay = done
	}
}

func (s *scale) hasNews() bool { return len(s.underWay) > 0 }

// latest returns nil until the first weighing has ended.
func (s *scale) latest() weights {
	if s.hasNews() {
		s.last, s.underWay = <-s.underWay, nil
	}
	return s.last.weights
}
