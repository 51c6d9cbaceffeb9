package history

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/dating"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
)

const (
	firstLeap = 256  // how far back a search for a time looks first
	around    = 8192 // how many transitions on each side of a place can show that a clock was wrong there
	// A clock that passes a time in a longer step may have jumped.
	steadyStep = time.Minute
)

// SignedBefore returns the last transition that was signed before a time, of those up to a number, or 0. Undated says that it has no time, and
// only counts as earlier: an earlier release wrote it, or a thief. The search leaps back, so its reads grow with the logarithm of the distance.
// Transitions that a wrong clock has dated count with those around them, so give the chain's head as the number.
func SignedBefore(ctx context.Context, c *remote.Conn, key format.Key, t time.Time, upTo uint64) (number uint64, undated bool, _ error) {
	cut, err := CutAt(ctx, c, key, t, upTo)
	return cut.Number, cut.Undated, err
}

// A Cut is where a time divides a chain.
type Cut struct {
	Number  uint64
	Undated bool
	Blurred bool // a clock was wrong, so some transitions that follow have earlier times
}

// CutAt is SignedBefore that also tells whether the cut is clean.
func CutAt(ctx context.Context, c *remote.Conn, key format.Key, t time.Time, upTo uint64) (cut Cut, _ error) {
	line := timeline{client: c, key: key, times: map[uint64]time.Time{}}
	for low, high := uint64(0), upTo; low < high; {
		place, err := line.passes(ctx, t, low, high)
		if err != nil {
			return Cut{}, err
		}
		first, times, err := line.near(ctx, place, upTo)
		if err != nil {
			return Cut{}, err
		}
		before, _ := slices.BinarySearchFunc(dating.InOrder(times), t, time.Time.Compare)
		cut.Number = first - 1 + uint64(before)
		switch before {
		case 0: // a slow clock misled the search
			high = cut.Number
		case len(times): // or a fast one
			low = cut.Number
		default:
			low = high
		}
	}
	signed, read := line.times[cut.Number]
	cut.Undated, cut.Blurred = read && signed.IsZero(), line.hasEarlier(t, cut.Number+1, min(cut.Number+around, upTo))
	return cut, nil
}

// A timeline has the times of the transitions that it has read.
type timeline struct {
	client *remote.Conn
	key    format.Key
	times  map[uint64]time.Time
}

// at reads a page if it must.
func (l *timeline) at(ctx context.Context, number uint64) (time.Time, error) {
	if _, read := l.times[number]; !read {
		for past, err := range Changes(ctx, l.client, l.key, number, number) {
			if err != nil {
				return time.Time{}, err
			}
			l.times[past.Header.Number] = movement.TimeOf(past.Movements)
		}
	}
	return l.times[number], nil
}

// passes returns one of the transitions from low to high after which the writers' clocks pass a time.
func (l *timeline) passes(ctx context.Context, t time.Time, low, high uint64) (uint64, error) {
	for leap := uint64(firstLeap); low < high; leap = min(4*leap, high) {
		next := low + 1
		if unknown := high - low; unknown > firstLeap {
			next = high + 1 - min(leap, unknown/2)
		}
		for read := true; read && next <= high; _, read = l.times[next] {
			signed, err := l.at(ctx, next)
			if err != nil {
				return 0, err
			}
			if signed.Before(t) {
				low, next = next, next+1
			} else {
				high = next - 1
			}
		}
	}
	return low, nil
}

// near returns the times around a place, and the number of the first. It looks back only if the clock is not steady from there on.
func (l *timeline) near(ctx context.Context, place, head uint64) (first uint64, times []time.Time, err error) {
	first, last := max(place, 1), min(place+around, head)
	times, err = l.between(ctx, first, last)
	if err != nil || len(times) > 1 && times[1].Sub(times[0]) <= steadyStep && slices.IsSortedFunc(times, time.Time.Compare) {
		return first, times, err
	}
	first -= min(around, first-1)
	times, err = l.between(ctx, first, last)
	return first, times, err
}

func (l *timeline) between(ctx context.Context, first, last uint64) (times []time.Time, _ error) {
	for number := first; number <= last; number++ {
		signed, err := l.at(ctx, number)
		if err != nil {
			return nil, err
		}
		times = append(times, signed)
	}
	return times, nil
}

// hasEarlier reports whether it has read a time before t, from one transition to another.
func (l *timeline) hasEarlier(t time.Time, first, last uint64) bool {
	for number := first; number <= last; number++ {
		if signed := l.times[number]; !signed.IsZero() && signed.Before(t) {
			return true
		}
	}
	return false
}
