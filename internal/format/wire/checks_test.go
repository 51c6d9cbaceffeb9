package wire

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

var (
	alice, bob = format.KeyFromSeed([32]byte{'a'}), format.KeyFromSeed([32]byte{'b'})
	treasury   = format.Account{Name: "treasury", Partitions: []format.Address{alice.Address(), bob.Address()}}
	home       = newNetwork("home")
	epochs     = format.Epochs{1, 1, 1}
)

func operatorKey(i uint8) format.Key { return format.KeyFromSeed([32]byte{i}) }

func newNetwork(name string) *format.Network {
	net, err := format.NewNetwork(name, 1024, []format.Operator{
		{Key: operatorKey(0).Address()}, {Key: operatorKey(1).Address()}, {Key: operatorKey(2).Address()}})
	if err != nil {
		panic(err)
	}
	return net
}

func attest(operator uint8, known format.Epochs, statement format.Hash) format.Attestation {
	a := format.Attestation{Operator: operator, Epochs: known}
	format.SignRound(home, operatorKey(operator), []format.Hash{a.Leaf(home, statement)}, []*format.Attestation{&a})
	return a
}

func prove(statement format.Hash) format.Proof {
	return format.Proof{attest(0, epochs, statement), attest(1, epochs, statement)}
}

func note(net *format.Network, stamp *format.Stamp) format.Note {
	n := format.NewNote(bob.Address(), time.UnixMilli(1), stamp)
	n.Sealed = []byte("sealed")
	n.Identify(net)
	return n
}

// step returns the transition of a desk of the treasury that follows previous, or its first.
func step(key format.Key, previous *format.Transition, marks ...uint64) *format.Transition {
	t := &format.Transition{Header: format.Header{Partition: key.Address(), Number: 1, Account: treasury.ID(home), Marks: marks}, Binding: &treasury}
	if previous != nil {
		t.Number, t.Previous, t.Binding = previous.Number+1, previous.Hash(home), nil
	}
	t.Outputs = []format.Note{note(home, t.Stamp(0))}
	t.Sign(home, key)
	return t
}

func ballot(t *format.Transition) format.Ballot {
	return format.Ballot{Partition: t.Partition, Term: format.Term{Counter: 1}, Number: t.Number, Hash: t.Hash(home)}
}

func certify(t *format.Transition) format.Certificate {
	b := ballot(t)
	return format.Certificate{Ballot: b, Proof: prove(b.Statement(home))}
}

func stretch(t *format.Transition) format.Stretch {
	return format.Stretch{Headers: []format.Header{t.Header}, Certificate: certify(t)}
}

// accountState has bob's transition depend on alice's.
func accountState() *AccountState {
	s := &AccountState{Account: treasury, Cut: Cut{stretch(step(alice, nil, 0, 0)), stretch(step(bob, nil, 1, 0))}}
	s.Published = s.Cut.Root(home, &treasury)
	s.Published.Proof = prove(s.Published.Statement(home))
	return s
}

// messagesByName returns valid messages from operator 0.
func messagesByName() map[string]Message {
	first := step(alice, nil, 0, 0)
	second := step(alice, first, 0, 0)
	vote, batch := ballot(second), format.Hash{1}
	run := format.Run{Position: format.Position{Lane: format.Lane{Epoch: 1}, Seq: 2}, Notes: []format.Note{note(home, nil)}}
	chain := func(body codec.Value) Message { return Message{home.ShardOf(alice.Address()), epochs, 0, body} }
	return map[string]Message{
		"append": {Body: &Append{Runs: []format.Run{run}}},
		"held":   {Body: &Held{Root: batch, Epochs: []format.Epochs{epochs}, Attestation: attest(0, nil, format.HeldStatement(home, batch))}},
		"runs": {home.ShardOf(bob.Address()), epochs, 0,
			&Runs{After: format.Position{Lane: run.Lane, Seq: 1}, Through: 2, Runs: []format.Run{run}}},
		"accept": chain(&Accept{Ballot: vote, Entries: []*format.Transition{first, second}}),
		"vote":   chain(&Vote{Ballot: vote, Attestation: attest(0, epochs, vote.Statement(home))}),
		"commit": chain(&Commit{Certificate: certify(first), Delivered: []uint64{1}, Entries: []*format.Transition{first}}),
		"state": chain(&ChainState{Summary: Summary{Tail: vote, Committed: 1}, Entries: []*format.Transition{first},
			Certificate: certify(first), Uncommitted: []*format.Transition{second}}),
		"propose": {home.ShardOf(treasury.ID(home)), epochs, 0, &Propose{*accountState()}},
	}
}

func goodMessages() []Message { return slices.Collect(maps.Values(messagesByName())) }

// receive checks m as the node at the other end would.
func receive(net *format.Network, m Message, from uint8) error {
	var e Envelope
	if err := codec.Decode(codec.Encode(&Envelope{Messages: []Message{m}}), &e); err != nil {
		return err
	}
	return e.Check(net, from)
}

func TestPeersMessagesAreGoodInOneNetwork(t *testing.T) {
	for name, m := range messagesByName() {
		if err := receive(home, m, 0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if receive(newNetwork("abroad"), m, 0) == nil {
			t.Errorf("%s: accepted by another network", name)
		}
	}
}

func TestAnOperatorCannotPassAnothersWordOffAsItsOwn(t *testing.T) {
	for _, name := range []string{"held", "vote"} {
		if receive(home, messagesByName()[name], 1) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func edit[B codec.Value](change func(B)) func(*Message) {
	return func(m *Message) { change(m.Body.(B)) }
}

func TestSpoiltPeerMessagesAreRefused(t *testing.T) {
	rival := step(alice, nil, 0, 1)
	for _, test := range []struct {
		message, want string
		spoil         func(*Message)
	}{
		{"vote", "another shard", func(m *Message) { m.Shard ^= 1 }},
		{"vote", "another network's", func(m *Message) { m.Shard = 1024 }},
		{"commit", "another network's", func(m *Message) { m.Epochs = epochs[:2] }},
		{"vote", "not its sender's", func(m *Message) { m.Epochs = format.Epochs{2, 1, 1} }},
		{"vote", "does not hold", edit(func(v *Vote) { v.Term.Counter++ })},
		{"held", "does not hold", edit(func(h *Held) { h.Root[0]++ })},
		{"held", "lacks its epochs", edit(func(h *Held) { h.Epochs[0] = nil })},
		{"commit", "needs 2", edit(func(c *Commit) { c.Proof = c.Proof[:1] })},
		{"commit", "form a chain", edit(func(c *Commit) { c.Entries[0] = rival })},
		{"append", "empty", edit(func(a *Append) { a.Runs = nil })},
		{"append", "id does not match", edit(func(a *Append) { a.Runs[0].Notes[0].Stamp = rival.Stamp(0) })},
		{"runs", "out of their range", edit(func(r *Runs) { r.Through-- })},
		{"runs", "out of their range", edit(func(r *Runs) { r.Runs = append(r.Runs, r.Runs[0]) })},
		{"accept", "form a chain", edit(func(a *Accept) { a.Entries[0] = rival })},
		{"accept", "not signed", edit(func(a *Accept) { a.Entries[1].Sign(home, operatorKey(0)) })},
		{"accept", "adopted", edit(func(a *Accept) { a.Adopted = 3 })},
		{"state", "lack their certificate", edit(func(s *ChainState) { s.Certificate.Proof = nil })},
		{"state", "form a chain", edit(func(s *ChainState) { s.Entries[0] = rival })},
		{"state", "another chain", edit(func(s *ChainState) { s.Certificate = certify(step(bob, nil, 0, 0)) })},
		{"propose", "not consistent", edit(func(p *Propose) { p.Cut[0] = format.Stretch{} })},
		{"propose", "does not fit", edit(func(p *Propose) { p.Cut = p.Cut[:1] })},
		{"propose", "lead to their certificate", edit(func(p *Propose) { p.Cut[0].Headers[0] = rival.Header })},
		{"propose", "does not hold", edit(func(p *Propose) { p.Published.Leaves[0].Number++ })},
	} {
		m := messagesByName()[test.message]
		test.spoil(&m)
		if err := receive(home, m, 0); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.message, err, test.want)
		}
	}
}

func TestClientsRequestsAreChecked(t *testing.T) {
	forged := step(alice, nil, 0, 0)
	forged.Sign(home, bob)
	send := func(notes ...format.Note) *Send { return &Send{Notes: notes} }
	for name, test := range map[string]struct {
		body codec.Value
		ok   bool
	}{
		"a direct note":             {send(note(home, nil)), true},
		"no notes":                  {send(), false},
		"a forged stamp":            {send(note(home, nil), note(home, forged.Stamp(0))), false},
		"another network's note":    {send(note(newNetwork("abroad"), nil)), false},
		"too many notes":            {send(slices.Repeat([]format.Note{note(home, nil)}, MaxSendNotes+1)...), false},
		"a transition":              {&Submit{Transition: step(alice, nil, 0, 0)}, true},
		"another's chain":           {&Submit{Transition: forged}, false},
		"an account":                {&ReadRoot{treasury}, true},
		"an account with no member": {&ReadRoot{}, false},
	} {
		var got Request
		err := codec.Decode(codec.Encode(&Request{ID: 1, Body: test.body}), &got)
		if err == nil {
			err = Check(home, got.Body)
		}
		if (err == nil) != test.ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
