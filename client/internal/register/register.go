// Package register keeps a writer's copy of its chain's register: the private map
// that each transition may edit. The package ledger says what the records mean.
package register

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format/ledger"
)

// Edits are the records that one transition sets. A nil value deletes its record.
type Edits map[string][]byte

// A Store holds the records that are written. A missing one has a nil value.
type Store interface {
	Get(key string) ([]byte, error)
	GetAll(keys []string) ([][]byte, error)
	// Next returns the first record in [from, to).
	Next(from, to string) (key string, value []byte, err error)
}

// A Register is the map after some committed transition. It is safe for concurrent use.
//
// Learning of a commit costs no write. The edits wait in memory for the writer's
// next one, since the chain can always tell them again.
type Register struct {
	store Store

	mu      sync.Mutex
	known   uint64 // the last transition whose edits it has
	used    bool
	waiting Edits // for the next Flush
	writing Edits // in the Flush under way
}

// Open returns the register whose store holds the edits up to transition known.
func Open(store Store, known uint64) (*Register, error) {
	_, first, err := store.Next("", ledger.PastKeys)
	return &Register{store: store, known: known, used: first != nil, waiting: Edits{}}, err
}

// Learn applies the edits of a committed transition, unless it has them already.
// The caller must leave out no earlier transition that has edits.
func (r *Register) Learn(number uint64, edits Edits) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if number > r.known {
		r.known, r.used = number, r.used || len(edits) > 0
		maps.Copy(r.waiting, edits)
	}
}

// LearnStored is Learn for the transitions up to number, whose edits write puts straight into the store, after
// the earlier ones. Edited says whether there are any. It must not overlap with Flush, and holds up all other calls.
func (r *Register) LearnStored(number uint64, edited bool, write func(earlier Edits) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if number <= r.known {
		return nil
	}
	err := write(r.waiting)
	if err == nil {
		r.known, r.used, r.waiting = number, r.used || edited, Edits{}
	}
	return err
}

// SkipTo has a register that knows nothing take the next edits for those of a snapshot. It returns Known.
func (r *Register) SkipTo(snapshot uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known == 0 && snapshot > 0 {
		r.known = snapshot - 1
	}
	return r.known
}

// Known returns the number of the last transition learned.
func (r *Register) Known() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known
}

// Used reports whether the chain has a register at all.
func (r *Register) Used() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used
}

// Flush has write put the waiting edits into the store, with the number that they reach. Calls must not overlap.
func (r *Register) Flush(write func(edits Edits, known uint64) error) error {
	r.mu.Lock()
	edits, known := r.waiting, r.known
	r.writing, r.waiting = edits, Edits{}
	r.mu.Unlock()

	err := write(edits, known)

	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		maps.Copy(edits, r.waiting)
		r.waiting = edits
	}
	r.writing = nil
	return err
}

// Get returns a record's value, or nil.
func (r *Register) Get(key string) ([]byte, error) {
	if value, found := r.unstored(key); found {
		return value, nil
	}
	return r.store.Get(key)
}

func (r *Register) unstored(key string) (value []byte, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	value, found = r.waiting[key]
	if !found {
		value, found = r.writing[key]
	}
	return value, found
}

// GetAll is Get for many keys, and far quicker.
func (r *Register) GetAll(keys []string) (Edits, error) {
	records := make(Edits, len(keys))
	var stored []string
	for _, key := range keys {
		value, found := r.unstored(key)
		records[key] = value
		if !found {
			stored = append(stored, key)
		}
	}
	slices.Sort(stored)
	values, err := r.store.GetAll(stored)
	for i, value := range values {
		records[stored[i]] = value
	}
	return records, err
}

// NextKey returns the first key in [from, to), or "".
func (r *Register) NextKey(from, to string) (string, error) {
	return r.nextBefore(r.firstUnstored(from, to), from, to)
}

// nextBefore is NextKey, given the first such key that is not stored yet.
func (r *Register) nextBefore(first, from, to string) (string, error) {
	if first != "" {
		to = first
	}
	for {
		key, value, err := r.store.Next(from, to)
		if err != nil || value == nil {
			return first, err
		}
		if value, err := r.Get(key); err != nil || value != nil { // the store may not know yet that it is deleted
			return key, err
		}
		from = key + "\x00"
	}
}

func (r *Register) firstUnstored(from, to string) (first string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, edits := range []Edits{r.waiting, r.writing} {
		for key, value := range edits {
			if newer, edited := r.waiting[key]; edited {
				value = newer
			}
			if value != nil && from <= key && key < to {
				first, to = key, key
			}
		}
	}
	return first
}

// Keys yields the keys in [from, to), in order. An error ends the sequence.
func (r *Register) Keys(from, to string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		unstored := r.firstUnstored(from, to) // which looks at every edit that waits, so it is not done for each key
		for from := from; ; {
			if unstored != "" && unstored < from {
				unstored = r.firstUnstored(from, to)
			}
			key, err := r.nextBefore(unstored, from, to)
			if key == "" && err == nil || !yield(key, err) || err != nil {
				return
			}
			from = key + "\x00"
		}
	}
}
