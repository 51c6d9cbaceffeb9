package chain

import (
	"encoding/binary"
	"sync/atomic"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// atHand tells other goroutines which chains' records are in memory. It is only a hint, and of two chains that share a place it knows the later.
type atHand []atomic.Uint32

// newAtHand has two places for each record that can rest.
func newAtHand(h *host.Host) atHand { return make(atHand, 2*h.Scale(restingRoom/restingBytes)) }

// place takes parts of the address that do not choose its shard.
func (a atHand) place(name format.Address) (at *atomic.Uint32, tag uint32) {
	return &a[binary.BigEndian.Uint32(name[20:])%uint32(len(a))], binary.BigEndian.Uint32(name[24:]) | 1
}

func (a atHand) add(name format.Address) {
	at, tag := a.place(name)
	at.Store(tag)
}

func (a atHand) remove(name format.Address) {
	at, tag := a.place(name)
	at.CompareAndSwap(tag, 0)
}

func (a atHand) has(name format.Address) bool {
	at, tag := a.place(name)
	return at.Load() == tag
}

// ForeseeRecord reads ahead the record of a chain, unless that is in memory. Any goroutine may call it.
func (cs *Chains) ForeseeRecord(f *host.Foresight, name format.Address) {
	if !cs.atHand.has(name) {
		f.Touch(f.Key(host.TableChain, name))
	}
}

// Foresee is ForeseeRecord that also reads what it takes to extend the chain: its last transition, unless that is plain.
func (cs *Chains) Foresee(f *host.Foresight, name format.Address) {
	var s state
	if !cs.atHand.has(name) && f.Load(f.Key(host.TableChain, name), &s) && s.committed() > 0 && !s.Plain {
		f.Touch(f.Key(host.TableTransition, name).Uint(s.committed()))
	}
}
