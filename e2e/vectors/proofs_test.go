package vectors

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

var firstEpochs = format.Epochs{1, 1, 1, 1, 1}

// attest signs a statement as the last of a round of three.
func attest(net *format.Network, operator uint8, epochs format.Epochs, statement format.Hash) format.Attestation {
	a := format.Attestation{Operator: operator, Epochs: epochs}
	format.SignRound(net, operatorKey(operator), []format.Hash{{1}, {2}, a.Leaf(net, statement)}, []*format.Attestation{{}, {}, &a})
	return a
}

func prove(net *format.Network, epochs format.Epochs, statement format.Hash, operators ...uint8) (proof format.Proof) {
	for _, operator := range operators {
		proof = append(proof, attest(net, operator, epochs, statement))
	}
	return proof
}

// receipt returns the id and receipt of one note of a batch.
func receipt(net *format.Network, index, size int, operators ...uint8) (*format.NoteID, *format.Receipt) {
	ids := make([]format.NoteID, size)
	for i := range ids {
		ids[i][31] = byte(i)
	}
	tree := format.NewTree(ids)
	return &ids[index], &format.Receipt{Path: tree.Path(index), Proof: prove(net, nil, format.HeldStatement(net, tree.Root()), operators...)}
}

func receipts() []vector {
	signed := func(net *format.Network, index, size int, operators ...uint8) string {
		return encode(receipt(net, index, size, operators...))
	}
	changed := func(change func(*format.NoteID, *format.Receipt)) string {
		id, r := receipt(home, 2, 7, 0, 2, 4)
		change(id, r)
		return encode(id, r)
	}
	path := func(change func(*format.Path)) string {
		return changed(func(_ *format.NoteID, r *format.Receipt) { change(&r.Path) })
	}
	return []vector{
		good("a batch of one", signed(home, 0, 1, 0, 2, 4), nil),
		good("the third of seven", signed(home, 2, 7, 0, 2, 4), nil),
		good("the last of seven", signed(home, 6, 7, 1, 2, 3), nil),
		good("the last of 129, from all five", signed(home, 128, 129, 0, 1, 2, 3, 4), nil),
		bad("two signers", signed(home, 0, 1, 0, 2), "too_few_signers"),
		bad("one signer twice", signed(home, 0, 1, 0, 2, 2), "bad_signer"),
		bad("signers out of order", signed(home, 0, 1, 2, 0, 4), "bad_signer"),
		bad("a stranger", signed(home, 0, 1, 0, 2, 5), "bad_signer"),
		bad("of another network", signed(abroad, 0, 1, 0, 2, 4), "bad_signature"),
		bad("for another note", changed(func(id *format.NoteID, _ *format.Receipt) { id[0]++ }), "bad_signature"),
		bad("a flipped signature", changed(func(_ *format.NoteID, r *format.Receipt) { r.Proof[2].Signature[0] ^= 1 }), "bad_signature"),
		bad("a signature in another's name", changed(func(_ *format.NoteID, r *format.Receipt) { r.Proof[1].Signature = r.Proof[0].Signature }), "bad_signature"),
		bad("another index", path(func(p *format.Path) { p.Index++ }), "bad_signature"),
		bad("an index past the tree", path(func(p *format.Path) { p.Index = p.Size }), "bad_path"),
		bad("an empty tree", path(func(p *format.Path) { *p = format.Path{} }), "bad_path"),
		bad("a sibling missing", path(func(p *format.Path) { p.Siblings = p.Siblings[32:] }), "bad_path"),
		bad("a sibling too many", path(func(p *format.Path) { p.Siblings = slices.Concat(p.Siblings, p.Siblings[:32]) }), "bad_path"),
		bad("a sibling cut short", path(func(p *format.Path) { p.Siblings = p.Siblings[1:] }), "bad_path"),
	}
}

func stretch(owner format.Key, length uint64) *format.Stretch {
	s, hash := new(format.Stretch), format.Hash{}
	for i := range length {
		s.Headers = append(s.Headers, format.Header{Partition: owner.Address(), Number: i + 1, Previous: hash, Marks: []uint64{i, 1 << 63}})
		hash = s.Headers[i].Hash(home)
	}
	s.Certificate.Ballot = format.Ballot{Partition: owner.Address(), Term: format.Term{Counter: 300, Operator: 2, Nonce: 1<<64 - 1}, Number: length, Hash: hash}
	s.Certificate.Proof = prove(home, firstEpochs, s.Certificate.Statement(home), 0, 2, 4)
	return s
}

func stretches() []vector {
	changed := func(change func(*format.Stretch)) string {
		s := stretch(alice, 3)
		change(s)
		return encode(s)
	}
	lastVoteIn := func(epochs format.Epochs) string {
		return changed(func(s *format.Stretch) {
			s.Certificate.Proof[2] = attest(home, 4, epochs, s.Certificate.Statement(home))
		})
	}
	first := fields{"first": stretch(alice, 1).Headers[0].Hash(home).String()}
	return []vector{
		good("one header", encode(stretch(alice, 1)), first),
		good("three headers", encode(stretch(alice, 3)), first),
		good("a signer in a newer epoch than the others know", lastVoteIn(format.Epochs{1, 1, 1, 1, 1 << 33}), first),
		good("an operator that did not sign has a new epoch", lastVoteIn(format.Epochs{1, 1 << 33, 1, 1, 1}), first),
		bad("a signer in an epoch that another knew to be over", lastVoteIn(format.Epochs{1 << 33, 1, 1, 1, 1}), "bad_epochs"),
		bad("a vote with no epochs", lastVoteIn(nil), "bad_epochs"),
		bad("no header", encode(stretch(alice, 0)), "broken_chain"),
		bad("of another partition", encode(stretch(bob, 1)), "broken_chain"),
		bad("a changed header", changed(func(s *format.Stretch) { s.Headers[0].SubRoot[0]++ }), "broken_chain"),
		bad("a gap", changed(func(s *format.Stretch) { s.Headers = slices.Delete(s.Headers, 1, 2) }), "broken_chain"),
		bad("ends before its certificate", changed(func(s *format.Stretch) { s.Headers = s.Headers[:2] }), "broken_chain"),
		bad("two votes", changed(func(s *format.Stretch) { s.Certificate.Proof = s.Certificate.Proof[:2] }), "too_few_signers"),
		bad("votes of two terms", changed(func(s *format.Stretch) {
			other := s.Certificate.Ballot
			other.Term.Counter++
			s.Certificate.Proof[2] = attest(home, 4, firstEpochs, other.Statement(home))
		}), "bad_signature"),
	}
}
