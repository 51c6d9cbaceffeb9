package statestore

import (
	"slices"
	"strings"
	"sync/atomic"
)

// An Aging is a Store that keeps the entries of some tables in two generations, so that it can drop the older one at a stroke.
// Next does not show those entries under their keys, and they cannot be deleted one by one.
type Aging struct {
	Store
	tables   []string // the beginnings of their keys
	youngKey string
	young    atomic.Uint32 // 0 or 1
}

// Age wraps a store, and keeps under youngKey which generation takes new entries.
func Age(s Store, youngKey string, tables ...string) (*Aging, error) {
	a := &Aging{Store: s, tables: tables, youngKey: youngKey}
	young, err := s.Get(youngKey)
	if len(young) > 0 {
		a.young.Store(uint32(young[0]))
	}
	return a, err
}

// in returns where a generation has a key. That keeps the keys' order.
func (a *Aging) in(generation uint32, key string) (stored string, ages bool) {
	for _, table := range a.tables {
		if rest, found := strings.CutPrefix(key, table); found {
			return table + string(rune(generation)) + rest, true
		}
	}
	return key, false
}

// Get implements Store.
func (a *Aging) Get(key string) ([]byte, error) {
	stored, ages := a.in(0, key)
	if value, err := a.Store.Get(stored); value != nil || err != nil || !ages {
		return value, err
	}
	stored, _ = a.in(1, key)
	return a.Store.Get(stored)
}

// GetAll implements Store.
func (a *Aging) GetAll(keys []string) ([][]byte, error) {
	values, err := a.Store.GetAll(keys)
	for i := 0; i < len(keys) && err == nil; i++ {
		if _, ages := a.in(0, keys[i]); ages {
			values[i], err = a.Get(keys[i])
		}
	}
	return values, err
}

func (a *Aging) place(edits []Edit) []Edit {
	edits, young := slices.Clone(edits), a.young.Load()
	for i := range edits {
		edits[i].Key, _ = a.in(young, edits[i].Key)
	}
	return edits
}

// Apply implements Store.
func (a *Aging) Apply(edits []Edit) error { return a.Store.Apply(a.place(edits)) }

// Stage implements Store.
func (a *Aging) Stage(sorted []Edit) (func() error, error) { return a.Store.Stage(a.place(sorted)) }

// Turn drops the older generation, and begins a new one. In spare's table it spares the keys from that one on.
// It makes the edits in the same write. No other write of those tables may be under way, or staged.
func (a *Aging) Turn(spare string, edits ...Edit) error {
	old := 1 - a.young.Load()
	for _, table := range a.tables {
		var drop Edit
		drop.Key, _ = a.in(old, table)
		drop.Until, _ = a.in(old+1, table)
		if strings.HasPrefix(spare, table) {
			drop.Until, _ = a.in(old, spare)
		}
		edits = append(edits, drop)
	}
	err := a.Store.Apply(append(edits, Edit{Key: a.youngKey, Value: []byte{byte(old)}}))
	if err == nil {
		a.young.Store(old)
	}
	return err
}
