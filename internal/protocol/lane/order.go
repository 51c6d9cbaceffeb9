package lane

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
)

// A replica that misses nothing stores a saved note before any that is sent later. One that catches up does so
// lane by lane. A teller goes by the order of its notes, so its passes must not end in the middle of that.

// order is what a replica knows of the order of its arrivals.
type order struct {
	mixedBefore uint64 // the arrivals before this may be in any order
	surveyed    moment // when the latest barrier that has passed began
}

type moment struct {
	at      time.Duration
	repairs uint64
}

// mix follows arrivals that may have come after later ones.
func (l *Lanes) mix(sl *shardLanes) { sl.mixedBefore = l.boxes.Arrived() }

// MixedBefore returns the arrival from which a replica has stored its runs as they were sent.
func (l *Lanes) MixedBefore(s *host.Replica) uint64 { return l.of(s).mixedBefore }

// Surveyed reports whether a barrier has passed since the replica last had cause to think that it has missed a run.
// The news tells only of new batches, and a gap shows only in a lane that grows.
func (l *Lanes) Surveyed(s *host.Replica) bool {
	sl := l.of(s)
	return sl.surveyed.repairs == sl.repairs && sl.surveyed.at >= l.h.InTouchSince(s)
}

// MayLack reports whether the arrivals before end may lack a run that was saved before one of them was sent.
// A barrier vouches only for what was saved before it began, and later runs arrive while it repairs.
func (l *Lanes) MayLack(s *host.Replica, end uint64) bool {
	return !l.Surveyed(s) || l.MixedBefore(s) > end
}

// recordSurvey returns done for a barrier that begins now.
func (l *Lanes) recordSurvey(sl *shardLanes, done func(ok bool)) func(ok bool) {
	began := moment{l.h.Now, sl.repairs}
	return func(ok bool) {
		if ok && began.at >= sl.surveyed.at {
			sl.surveyed = began
		}
		done(ok)
	}
}
