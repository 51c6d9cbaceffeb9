package chain

import (
	"encoding/binary"
	"sync/atomic"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// loadedHints is more chains than are mostly loaded.
const loadedHints = 1 << 14

// hints tells other goroutines which chains are in a set. It may be wrong. Each word has the 16-bit tags of the last
// four chains that share it.
type hints []atomic.Uint64

func newHints(chains int) hints { return make(hints, chains/2) }

// find takes parts of the address that do not choose its shard. It returns where the tag is in the word, or -1.
func (h hints) find(name format.Address) (word *atomic.Uint64, tag uint64, shift int) {
	word = &h[binary.BigEndian.Uint32(name[20:])%uint32(len(h))]
	tag = uint64(max(binary.BigEndian.Uint16(name[24:]), 1))
	for tags := word.Load(); tags != 0; tags, shift = tags>>16, shift+16 {
		if tags&0xffff == tag {
			return word, tag, shift
		}
	}
	return word, tag, -1
}

func (h hints) add(name format.Address) {
	if word, tag, shift := h.find(name); shift < 0 {
		word.Store(word.Load()<<16 | tag)
	}
}

func (h hints) remove(name format.Address) {
	if word, _, shift := h.find(name); shift >= 0 {
		tags := word.Load()
		word.Store(tags>>(shift+16)<<shift | tags&(1<<shift-1))
	}
}

func (h hints) has(name format.Address) bool {
	_, _, shift := h.find(name)
	return shift >= 0
}

// ForeseeBrief reads ahead what it takes to say where a chain stands. Any goroutine may call it.
func (cs *Chains) ForeseeBrief(f *host.Foresight, name format.Address) {
	if !cs.resting.briefs.hints.has(name) {
		cs.ForeseeRecord(f, name)
	}
}

// ForeseeRecord is ForeseeBrief for a chain that will be loaded.
func (cs *Chains) ForeseeRecord(f *host.Foresight, name format.Address) {
	if cs.mustRead(name) {
		f.Touch(f.Key(host.TableChain, name))
	}
}

// Foresee is ForeseeRecord that also reads what it takes to extend the chain: its last transition, unless plain.
func (cs *Chains) Foresee(f *host.Foresight, name format.Address) {
	var s state
	if cs.mustRead(name) && f.Load(f.Key(host.TableChain, name), &s) && s.committed() > 0 && !s.Plain {
		f.Touch(f.Key(host.TableTransition, name).Uint(s.committed()))
	}
}

// ForeseeHead reads ahead a chain's last transition, which is mostly all that a wallet needs to start from its key.
func (cs *Chains) ForeseeHead(f *host.Foresight, name format.Address) {
	var s recordStart
	if cs.readsIn[cs.h.Net.ShardOf(name)].Load() && f.Load(f.Key(host.TableChain, name), &s) && s.Committed > 0 {
		f.Touch(f.Key(host.TableTransition, name).Uint(s.Committed))
	}
}

// mustRead guesses whether the loop will go to the disk for a record. A call for a sibling's shard only passes through.
func (cs *Chains) mustRead(name format.Address) bool {
	return cs.readsIn[cs.h.Net.ShardOf(name)].Load() && !cs.inMemory.has(name) && !cs.resting.records.hints.has(name)
}
