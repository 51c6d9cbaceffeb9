package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Committed returns the number of the last transition that this replica knows to be committed.
func (cs *Chains) Committed(name format.Address) uint64 { return cs.Summary(name).Committed }

// certificateFrom returns the first kept certificate that covers number, or else the last.
func (cs *Chains) certificateFrom(name format.Address, number uint64) *format.Certificate {
	s := cs.peek(name)
	var cert format.Certificate
	if number <= s.wholeAfter() || number < s.committed() && s.committed()-number >= wire.MaxTail/8 {
		prefix := cs.key(host.TableWaypoint, name)
		cs.h.Disk.Scan(prefix.Uint(number), prefix.End(), func(_, value []byte) bool {
			host.MustDecode(slices.Clone(value), &cert)
			return false
		})
	}
	if cert.Number == 0 {
		cert = cs.certificate(name)
	}
	return &cert
}

// Stretch returns the committed headers from a number to the next certificate. The store must have them: see Recall.
func (cs *Chains) Stretch(name format.Address, from uint64) *format.Stretch {
	return cs.StretchWith(name, from, func([]byte) {})
}

// StretchWith is Stretch that also lends each header's change to visit.
func (cs *Chains) StretchWith(name format.Address, from uint64, visit func(change []byte)) *format.Stretch {
	s := &format.Stretch{Certificate: *cs.certificateFrom(name, from)}
	last, prefix := s.Certificate.Number, cs.key(host.TableTransition, name)
	if from > last {
		return s
	}
	s.Headers = make([]format.Header, 0, last-from+1)
	take := func(_, value []byte) bool {
		cs.copied += len(value)
		var start transitionStart
		if _, err := codec.DecodePrefix(value, &start); err != nil {
			host.Damaged("a transition of a chain: %v", err)
		}
		s.Headers = append(s.Headers, start.header)
		visit(start.change)
		return true
	}
	if from == last { // a scan could use no filter, and nothing that was read ahead
		take(nil, cs.h.Disk.Get(prefix.Uint(from)))
	} else {
		cs.h.Disk.Scan(prefix.Uint(from), prefix.Uint(last+1), take)
	}
	if uint64(len(s.Headers)) != last-from+1 {
		host.Damaged("a chain lacks some of its transitions from %d to %d", from, last)
	}
	return s
}

// transitionStart is a stored transition, up to its change.
type transitionStart struct {
	header    format.Header
	signature format.Signature
	change    []byte
}

func (t *transitionStart) Code(c *codec.Coder) {
	t.header.Code(c)
	t.signature.Code(c)
	c.Bytes(&t.change, format.MaxChange)
}

// stretch is Stretch, and reads nothing if the entries that have just committed reach back to the number.
func (c *chain) stretch(from uint64, done []*entry) *format.Stretch {
	if len(done) == 0 || from < done[0].Number {
		return c.Stretch(c.name, from)
	}
	s := &format.Stretch{Certificate: c.Certificate}
	for _, e := range done[from-done[0].Number:] {
		s.Headers = append(s.Headers, e.Header)
	}
	return s
}

// header reads only the header of a transition.
func (cs *Chains) header(name format.Address, number uint64) (header format.Header) {
	data := cs.h.Disk.Get(cs.key(host.TableTransition, name).Uint(number))
	if _, err := codec.DecodePrefix(data, &header); err != nil {
		host.Damaged("a header of a chain: %v", err)
	}
	return header
}

// Change returns the encrypted state change of a committed transition.
func (cs *Chains) Change(name format.Address, number uint64) []byte {
	return cs.loadBare(name, number).Change
}

// Account returns the account that a chain has committed to, or nil.
func (cs *Chains) Account(s *host.Replica, name format.Address) *format.Account {
	if cs.Committed(name) == 0 {
		return nil
	}
	return cs.get(s, name).binding()
}

// Consumed returns a chain's Test. It is good until the chain next changes.
func (cs *Chains) Consumed(s *host.Replica, name format.Address) Test {
	state := cs.peek(name)
	if state.committed() == 0 {
		return func(format.NoteID) (consumed, known bool) { return false, true }
	}
	if cs.loaded[name] == nil && state.Merged == state.committed() { // a wallet that only looks has newer notes than it consumed, so its chain stays at rest
		bound := state.bound()
		return func(id format.NoteID) (consumed, known bool) {
			if id.Compare(bound) > 0 {
				return false, true
			}
			return cs.get(s, name).consumed(id)
		}
	}
	c := cs.get(s, name)
	c.spentSet() // read now, while a token may be paying
	return c.consumed
}

// Barrier calls done once this replica has committed all that was committed when it was called.
func (cs *Chains) Barrier(s *host.Replica, name format.Address, done func(ok bool)) {
	quickest := cs.h.Quickest(s)
	owner := cs.h.Self.Operator
	if c := cs.loaded[name]; c != nil && len(c.tail) > 0 { // it may be holding back their commit
		owner = c.Tail.Term.Operator
	}
	first := func(operator uint8) bool { return !cs.h.Others(operator) || quickest(operator) || operator == owner }
	cs.tips.Start(cs.h, s, first, func(nonce uint64, wanted func(uint8) bool) {
		for operator := range cs.h.Operators() {
			if !wanted(operator) {
				continue
			}
			m := &wire.AskTip{OfChain: wire.OfChain{Partition: name}, Nonce: nonce}
			if cs.h.Others(operator) {
				m.Read = cs.Followed(s, operator)
			}
			cs.h.SendTo(s, operator, m)
		}
	}, done)
}

func (cs *Chains) askTip(s *host.Replica, name format.Address) host.Question {
	return func(nonce uint64, wanted func(uint8) bool) {
		cs.h.Broadcast(s, wanted, &wire.AskTip{OfChain: wire.OfChain{Partition: name}, Nonce: nonce})
	}
}

// OnAskTip answers a Barrier's question. Most are about a wallet that has long been at rest, and cost no read.
func (cs *Chains) OnAskTip(from host.Source, m *wire.AskTip) {
	c, tip := cs.loaded[m.Partition], &wire.Tip{Summary: emptySummary(m.Partition), Nonce: m.Nonce}
	if c != nil && cs.h.Others(from.Operator) {
		c.hurry()
	}
	if c != nil || !cs.feeds.Unchanged(from.Shard, m.Partition, m.Read) { // a chain with a tail stays loaded
		tip.Summary = cs.Summary(m.Partition)
	}
	cs.h.SendShard(from.Shard, from.NodeID, tip)
}

// OnTip takes an answer to a Barrier's question, or the refusal of an Accept.
func (cs *Chains) OnTip(from host.Source, m *wire.Tip) {
	name := m.Tail.Partition
	if !cs.MergeSummary(from.Shard, &m.Summary) { // it is most likely on its way
		cs.h.After(2*retryPause+cs.h.RoundTrip(), func() { cs.Want(from.Shard, from.NodeID, &m.Summary) })
	}
	if c := cs.loaded[name]; c != nil && m.Nonce == 0 {
		c.askSpares()
		c.brief(from, &m.Summary)
	}
	cs.onClaimHeld(from, m)
	p := cs.tips.Get(from.Shard, m.Nonce)
	if p == nil {
		return
	}
	if p.Missing(from.Shard)(from.Operator) { // a later answer would only move the goal
		p.Add(from, m.Tail)
	}
	certified := new(format.Ballot) // which covers an empty log
	if p.Count(p.Shard, beyond(certified)) > 0 {
		certified = cs.lastCertified(name)
	}
	if cs.passed(p, certified) {
		cs.tips.Finish(m.Nonce)
	} else if p.Count(p.Shard, beyond(certified)) > 0 { // otherwise only answers are missing, and the chain may rest
		cs.get(from.Shard, name).awaitCommit(m.Nonce)
	}
}

// passed reports whether the logs of a majority are each committed here, or outranked by what is.
func (cs *Chains) passed(p *host.Poll[format.Ballot], certified *format.Ballot) bool {
	return p.Count(p.Shard, nil)-p.Count(p.Shard, beyond(certified)) >= cs.h.Net.Majority()
}

// beyond returns the test for a log that a certificate neither covers nor outranks.
func beyond(certified *format.Ballot) func(tail format.Ballot) bool {
	return func(tail format.Ballot) bool {
		return tail.Number > certified.Number && tail.Term.Compare(certified.Term) >= 0
	}
}
