// Package kept decides which consumed notes a desk or a bank asks operators to keep for its next machine. It has no I/O.
package kept

import (
	"sync"

	"noterelay.example/noterelay/internal/format"
)

// A Mode says how much a chain keeps. It only ever rises, unless the chain is a teller's.
type Mode uint8

// The modes. They differ in what happens once the kept notes fill their room.
const (
	Nothing Mode = iota
	Recent       // the oldest are let go, unless the program is on its way to them; see recent.go
	All          // further notes wait until the bookmark moves
)

// ModeOf returns the mode that a transition states. It may ask for nil.
func ModeOf(keep *format.Keep) Mode {
	switch {
	case keep == nil:
		return Nothing
	case keep.Recent:
		return Recent
	}
	return All
}

// A Keeper decides which consumed notes operators must keep: those past the bookmark. It counts only committed transitions.
// Later ones are kept in any case, so a transition that is dropped needs nothing undone.
type Keeper struct {
	mu    sync.Mutex
	mode  Mode
	limit uint64

	head     uint64
	bookmark uint64
	after    uint64 // what was consumed up to this transition is let go; after <= head

	kept   []keptEvent // the transitions past after that have notes kept
	notes  uint64      // in kept
	weight uint64      // of kept
	shared uint64      // likewise
	news   bool        // notes were handled, and no transition says so yet

	holds holds
}

type keptEvent struct {
	number uint64
	Load
}

// Start comes before any other call. What was consumed up to the transition after is let go already.
func (k *Keeper) Start(mode Mode, limit, after uint64) {
	k.mode, k.limit = mode, limit
	k.letGo(after)
}

// Status returns what is kept, its limit, and whether further notes must wait.
func (k *Keeper) Status() (load Load, limit uint64, full bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return Load{Notes: k.notes, Weight: k.weight, Shared: k.shared}, k.limit, k.full(Load{})
}

// HasRoom reports whether notes may be consumed, given the load of the transitions that are not committed yet.
func (k *Keeper) HasRoom(pending Load) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.full(pending)
}

// IsOn reports whether the chain keeps notes.
func (k *Keeper) IsOn() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.mode != Nothing
}

// Stored returns what a state folder must remember.
func (k *Keeper) Stored() *Stored {
	k.mu.Lock()
	defer k.mu.Unlock()
	return &Stored{After: k.after, Recent: k.mode == Recent}
}

// TurnOn has the chain keep the notes of the transitions that are not committed yet, and of all later ones.
func (k *Keeper) TurnOn(mode Mode) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.mode = max(k.mode, mode)
}

// TurnOff has the chain keep no more.
func (k *Keeper) TurnOff() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.mode = Nothing
}

// MaxHeld bounds all that operators hold for a chain, junk included. It leaves them room for the transition that passes it.
const MaxHeld = format.MaxKeptBytes / 2

// full reports whether notes must wait in the mailbox, given the load of the transitions that are not committed yet.
func (k *Keeper) full(more Load) bool {
	return k.mode != Nothing && k.overflows(more) && !k.maySlide()
}

func (k *Keeper) overflows(more Load) bool {
	weight := k.weight + more.Weight
	return weight > k.limit || weight+k.shared+more.Shared > MaxHeld
}

// letGo moves after on, and returns how many notes that frees.
func (k *Keeper) letGo(number uint64) (notes uint64) {
	k.after, k.head = max(k.after, number), max(k.head, number)
	for ; len(k.kept) > 0 && k.kept[0].number <= number; k.kept = k.kept[1:] {
		notes += k.kept[0].Notes
		k.weight, k.shared = k.weight-k.kept[0].Weight, k.shared-k.kept[0].Shared
	}
	k.notes -= notes
	return notes
}

// Committed takes each event, in order.
func (k *Keeper) Committed(number uint64, rebuilt bool, weigh func() Load) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.mode == Nothing || rebuilt && len(k.kept) == 0 { // a gap must not take earlier notes with it
		k.letGo(number)
		return
	}
	k.head = max(k.head, number)
	if load := weigh(); load.Notes > 0 && number > k.after {
		k.kept, k.notes, k.weight = append(k.kept, keptEvent{number, load}), k.notes+load.Notes, k.weight+load.Weight
		k.shared += load.Shared
	}
	k.slide()
	// A takeover reads all transitions past after. So those with nothing kept are let go too, but never take a note with them.
	old := k.head - min(k.head, k.limit/TransitionWeight)
	if len(k.kept) > 0 {
		old = min(old, k.kept[0].number-1)
	}
	k.letGo(old)
}

// Handled takes a new bookmark.
func (k *Keeper) Handled(number uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bookmark = number
	if k.letGo(number) > 0 {
		k.news = true
	}
}

// HasNews reports whether a transition is worth writing for the bookmark alone. Without
// one, a standby would give notes again that were handled long before it took over.
func (k *Keeper) HasNews() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.news
}

// Ask returns what the next transition asks of operators, or nil.
func (k *Keeper) Ask() *format.Keep {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.news = false
	if k.mode == Nothing {
		return nil
	}
	return &format.Keep{After: k.after, Bookmark: k.bookmark, Recent: k.mode == Recent}
}

// Inherit takes on what another writer last asked for, so that a writer which only pays lets go of nothing.
// It returns the bookmark, which is the higher of the two writers'.
func (k *Keeper) Inherit(keep *format.Keep) (bookmark uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.mode = max(k.mode, ModeOf(keep))
	k.bookmark = max(k.bookmark, keep.Bookmark)
	k.letGo(max(keep.After, k.bookmark))
	return k.bookmark
}
