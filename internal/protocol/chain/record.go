package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// state is a chain's record on disk.
//
//	Certificate.Term <= Tail.Term <= Promise
//	Merged <= Certificate.Number <= Tail.Number
type state struct {
	Tail        format.Ballot // the log is a prefix of that term's, and holds all that the term adopted
	Promise     format.Term
	Claim       format.Claim
	Certificate format.Certificate

	Merged   uint64        // the spent pages hold the ids up to this transition
	Top      format.NoteID // their greatest
	Waypoint uint64        // the cost of the entries since the last certificate that was kept
	FeedAt   uint64
	Kept     keeping
	Plain    bool // the last committed transition is known to have the zero head
	Cold     cold
	Gap      gap
}

func (s *state) Code(c *codec.Coder) {
	s.Tail.Code(c)
	s.Promise.Code(c)
	s.Claim.Code(c)
	s.Certificate.Code(c)
	codec.Uint(c, &s.Merged)
	s.Top.Code(c)
	codec.Uint(c, &s.Waypoint)
	codec.Uint(c, &s.FeedAt)
	// The rest came with later formats, and is left out while it is zero.
	gapped := s.Gap != gap{}
	tiered := s.Cold != cold{} || gapped
	if c.More() || !c.Decoding() && (s.Kept.Last > 0 || s.Plain || tiered) {
		s.Kept.Code(c)
	}
	if c.More() || !c.Decoding() && (s.Plain || tiered) {
		c.Bool(&s.Plain)
	}
	if c.More() || !c.Decoding() && tiered {
		s.Cold.Code(c)
	}
	if c.More() || !c.Decoding() && gapped {
		s.Gap.Code(c)
	}
}

func (s *state) committed() uint64 { return s.Certificate.Number }

func (s *state) summary() wire.Summary {
	return wire.Summary{Tail: s.Tail, Committed: s.committed(), Promise: s.Promise, Claim: s.Claim}
}

// peek returns a chain's state without loading the chain. Its certificate may lack the proof: see certificate.
func (cs *Chains) peek(name format.Address) *state {
	if c := cs.loaded[name]; c != nil {
		return &c.state
	}
	s := new(state)
	host.MustDecode(cs.briefOf(name), s)
	return s
}

// certificate returns a chain's last, without loading the chain.
func (cs *Chains) certificate(name format.Address) format.Certificate {
	if c := cs.loaded[name]; c != nil {
		return c.Certificate
	}
	var s state
	cs.read(name, &s)
	return s.Certificate
}

// read fills a zero state from a chain's record, if there is one.
func (cs *Chains) read(name format.Address, s *state) {
	s.Tail.Partition, s.Certificate.Partition = name, name
	if hint := &cs.readsIn[cs.h.Net.ShardOf(name)]; !hint.Load() && cs.h.ShardOf(name) != nil {
		hint.Store(true)
	}
	if record := cs.resting.records.find(name); record != nil {
		host.MustDecode(slices.Clone(record), s) // its proof would point into the slot
	} else {
		cs.h.Disk.Load(cs.key(host.TableChain, name), s)
	}
}

// Summary returns where this replica of a chain stands. Peers and polls ask about
// every wallet, so it loads no chain, and decodes only the start of a record.
func (cs *Chains) Summary(name format.Address) wire.Summary {
	if c := cs.loaded[name]; c != nil {
		return c.summary()
	}
	return cs.startOf(name).Summary
}

// lastCertified returns the ballot of a chain's certificate, valid until the next call. It costs as little as Summary.
func (cs *Chains) lastCertified(name format.Address) *format.Ballot {
	if c := cs.loaded[name]; c != nil {
		return &c.Certificate.Ballot
	}
	return &cs.startOf(name).certified
}

// startOf is for a chain that is not loaded.
func (cs *Chains) startOf(name format.Address) *recordStart {
	if _, err := codec.DecodePrefix(cs.briefOf(name), &cs.start); err != nil {
		host.Damaged("the record of a chain: %v", err)
	}
	return &cs.start
}

func emptySummary(name format.Address) wire.Summary {
	return wire.Summary{Tail: format.Ballot{Partition: name}}
}

// recordStart is a stored state, up to the proof of its certificate.
type recordStart struct {
	wire.Summary
	certified format.Ballot
}

func (r *recordStart) Code(c *codec.Coder) {
	r.Tail.Code(c)
	r.Promise.Code(c)
	r.Claim.Code(c)
	r.certified.Code(c)
	r.Committed = r.certified.Number
}
