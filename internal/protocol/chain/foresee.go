package chain

import (
	"encoding/binary"
	"sync/atomic"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// loadedHints is enough that few loaded chains share a place.
const loadedHints = 1 << 14

// hints tells other goroutines which chains are in a set. It may be wrong, and of two chains that share a place it
// knows the later.
type hints []atomic.Uint32

// place takes parts of the address that do not choose its shard.
func (h hints) place(name format.Address) (at *atomic.Uint32, tag uint32) {
	return &h[binary.BigEndian.Uint32(name[20:])%uint32(len(h))], binary.BigEndian.Uint32(name[24:]) | 1
}

func (h hints) add(name format.Address) {
	at, tag := h.place(name)
	at.Store(tag)
}

func (h hints) remove(name format.Address) {
	at, tag := h.place(name)
	at.CompareAndSwap(tag, 0)
}

func (h hints) has(name format.Address) bool {
	at, tag := h.place(name)
	return at.Load() == tag
}

// ForeseeBrief reads ahead what it takes to say where a chain stands. Any goroutine may call it.
func (cs *Chains) ForeseeBrief(f *host.Foresight, name format.Address) {
	if !cs.resting.hints.has(name) {
		cs.ForeseeRecord(f, name)
	}
}

// ForeseeRecord is ForeseeBrief for a chain that will be loaded.
func (cs *Chains) ForeseeRecord(f *host.Foresight, name format.Address) {
	if !cs.inMemory.has(name) {
		f.Touch(f.Key(host.TableChain, name))
	}
}

// Foresee is ForeseeRecord that also reads the chain's last transition: for a reader, or if it takes that to extend it.
func (cs *Chains) Foresee(f *host.Foresight, name format.Address, forReader bool) {
	var s state
	if cs.inMemory.has(name) || !f.Load(f.Key(host.TableChain, name), &s) {
		return
	}
	if s.committed() > 0 && (forReader || !s.Plain) {
		f.Touch(f.Key(host.TableTransition, name).Uint(s.committed()))
	}
}
