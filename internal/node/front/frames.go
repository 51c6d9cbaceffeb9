package front

import (
	"math"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A large frame gets all its room before it is read, since frames that waited for more while they held some could deadlock.
// So a few bytes can reserve much, and a token pays with its rent: the bytes that it has held, times the seconds.
// When room runs out, a token with a high rent loses its frames to those with far less. To reconnect does not lower it.
const (
	freeRent  = 2 * wire.MaxFrame // up to which no frame is evicted
	rentFades = time.Minute       // by a factor of e

	// Frames that arrive at speed make way by themselves. So one is evicted only if it is this old, or another has waited this long.
	evictAfter  = 250 * time.Millisecond
	searchEvery = 50 * time.Millisecond // for the highest rent, since all who wait ask again at each tick
)

// frames is a front's room for the large frames that are being read.
type frames struct {
	mu       sync.Mutex
	free     int64
	held     map[*place]bool
	costly   *place // the oldest of the tenant with the highest rent; nil if that is not known
	searched time.Duration
}

// A tenant is one token in that room. It is under the room's lock.
type tenant struct {
	limit, held int64
	rent        float64
	reckoned    time.Duration
}

// A place is one connection in that room.
type place struct {
	*tenant
	evict func() // ends the connection

	// Only its own goroutine changes these, under the room's lock.
	bytes   int64 // that it was given
	waiting bool
	since   time.Duration // when it was given them, or began to wait
}

func newFrames(bytes int64) *frames { return &frames{free: bytes, held: map[*place]bool{}} }

// rentAt brings the rent up to date.
func (t *tenant) rentAt(now time.Duration) float64 {
	if passed := now - t.reckoned; passed > 0 { // the counters' clocks differ a little
		left := math.Exp(-passed.Seconds() / rentFades.Seconds())
		t.rent, t.reckoned = t.rent*left+float64(t.held)*rentFades.Seconds()*(1-left), now
	}
	return t.rent
}

// acquire gives room to a place that has none, or reports that it must ask again.
func (f *frames) acquire(p *place, bytes int64, now time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.held+bytes > p.limit { // a token that has used its own room up is in nobody's way
		return false
	}
	if !p.waiting {
		p.waiting, p.since = true, now
	}
	rent := p.rentAt(now)
	for f.free < bytes {
		other := f.costliest(now)
		if other == nil || other.rentAt(now) <= freeRent+2*rent || now-min(p.since, other.since) < evictAfter {
			return false
		}
		f.vacate(other, now)
		other.evict()
	}
	p.bytes, p.waiting, p.since = bytes, false, now
	f.free, p.held, f.held[p] = f.free-bytes, p.held+bytes, true
	return true
}

func (f *frames) costliest(now time.Duration) *place {
	if f.costly != nil && now-f.searched < searchEvery {
		return f.costly
	}
	f.costly, f.searched = nil, now
	for p := range f.held {
		if best := f.costly; best == nil || p.rentAt(now) > best.rentAt(now) || p.tenant == best.tenant && p.since < best.since {
			f.costly = p
		}
	}
	return f.costly
}

// release ends a place's use of its room, which it may have lost already.
func (f *frames) release(p *place, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held[p] {
		f.vacate(p, now)
	}
	p.bytes = 0
}

func (f *frames) vacate(p *place, now time.Duration) {
	p.rentAt(now)
	f.free, p.held = f.free+p.bytes, p.held-p.bytes
	delete(f.held, p)
	if f.costly == p {
		f.costly = nil
	}
}
