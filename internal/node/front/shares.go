package front

import (
	"maps"
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/access"
)

const (
	// shelves is how many locks the workers share.
	shelves = 32
	// leastKept is how many shares a shelf gathers before it looks for those that it can drop.
	leastKept = 64
)

// Shares keeps one value for all the uses of each token, for as long as that differs from a fresh one.
// Most tokens come for one visit, and the collector would scan all that are kept. Any goroutine may use it.
type Shares[T any] struct {
	fresh   func(*format.Token) T
	rested  func(*T) bool
	shelves [shelves]shelf[T]
}

type shelf[T any] struct {
	sync.Mutex
	known map[shareName]*Held[T]
	kept  int // by the last sweep
}

// A shareName has the rate too, since a token that is renewed at another keeps its id.
type shareName struct {
	access.Name
	rate uint32
}

// Held is a token's share, which is not dropped until each of its holders has released it.
type Held[T any] struct {
	Share   T
	shelf   *shelf[T]
	holders int // under the shelf's lock
}

// NewShares returns shares that each begin as fresh makes them. Rested is asked only about one that nobody holds,
// and reports whether a fresh one would do as well.
func NewShares[T any](fresh func(*format.Token) T, rested func(*T) bool) *Shares[T] {
	s := &Shares[T]{fresh: fresh, rested: rested}
	for i := range s.shelves {
		s.shelves[i].known = map[shareName]*Held[T]{}
	}
	return s
}

// Hold returns a token's share.
func (s *Shares[T]) Hold(token *format.Token) *Held[T] {
	name, shelf := shareName{access.NameOf(token), token.Rate}, &s.shelves[token.ID[0]%shelves]
	shelf.Lock()
	defer shelf.Unlock()
	held := shelf.known[name]
	if held == nil {
		if len(shelf.known) >= 2*shelf.kept+leastKept {
			maps.DeleteFunc(shelf.known, func(_ shareName, h *Held[T]) bool { return h.holders == 0 && s.rested(&h.Share) })
			shelf.kept = len(shelf.known)
		}
		held = &Held[T]{Share: s.fresh(token), shelf: shelf}
		shelf.known[name] = held
	}
	held.holders++
	return held
}

// Release ends one Hold.
func (h *Held[T]) Release() {
	h.shelf.Lock()
	defer h.shelf.Unlock()
	h.holders--
}
