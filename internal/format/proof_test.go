package format

import (
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
)

func wantError(t *testing.T, name string, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("%s: got %v, want an error with %q", name, err, part)
	}
}

// A provable is a statement, and the way that a client verifies a proof of it.
type provable struct {
	statement Hash
	verify    func(Proof) error
}

func provables() map[string]provable {
	id, ballot, root := home.note(bob, nil).ID, home.stretch(1).Certificate.Ballot, home.root()
	batch := NewTree([]NoteID{{1}, id, {2}})
	return map[string]provable{
		"a program's first receipt": {HeldStatement(home.Network, batch.Root()), func(p Proof) error { return (&Receipt{batch.Path(1), p}).Verify(home.Afresh(), id) }},
		"receipt":                   {HeldStatement(home.Network, batch.Root()), func(p Proof) error { return (&Receipt{batch.Path(1), p}).Verify(home.Network, id) }},
		"certificate":               {ballot.Statement(home.Network), func(p Proof) error { return (&Certificate{ballot, p}).Verify(home.Network) }},
		"root":                      {root.Statement(home.Network), func(p Proof) error { return (&Root{root.Account, root.Leaves, p}).Verify(home.Network, &treasury) }},
	}
}

func TestAProofNeedsAMajorityOfThisNetwork(t *testing.T) {
	for kind, p := range provables() {
		good := home.prove(p.statement, 0, 1, 3)
		if err := p.verify(good); err != nil {
			t.Fatalf("%s: %v", kind, err)
		}
		third := func(a Attestation) Proof { return append(good[:2:2], a) }
		renamed := func(a Attestation, operator uint8) Attestation {
			a.Operator = operator
			return a
		}
		for name, test := range map[string]struct {
			proof Proof
			want  string
		}{
			"no signature":                   {nil, "needs 3"},
			"two signatures":                 {good[:2], "needs 3"},
			"one operator twice":             {third(good[1]), "repeats"},
			"one operator twice, apart":      {third(good[0]), "repeats"},
			"one operator under two numbers": {third(renamed(good[1], 2)), "does not hold"},
			"a sixth operator":               {third(renamed(good[2], 5)), "not in this network"},
			"a signature of something else":  {third(home.attest(3, firstEpochs, Hash{1})), "does not hold"},
			"another network's signature":    {third(abroad.attest(3, firstEpochs, p.statement)), "does not hold"},
		} {
			wantError(t, kind+", "+name, p.verify(test.proof), test.want)
		}
	}
}

func TestASignatureServesOnlyItsPurpose(t *testing.T) {
	p := provables()["receipt"]
	proof := home.prove(p.statement, 0, 1, 2)
	round, err := proof[0].Path.Root(proof[0].Leaf(home.Network, p.statement))
	if err != nil {
		t.Fatal(err)
	}
	for _, purpose := range []string{"round", "login", "token", "transition"} {
		proof[0].Signature = home.Sign(home.keys[0], home.Digest(purpose, round.Code))
		if err := p.verify(proof); (err == nil) != (purpose == "round") {
			t.Errorf("signed as a %s: got %v", purpose, err)
		}
	}
	ballot := home.stretch(1).Certificate.Ballot
	held := Certificate{ballot, home.prove(home.Digest("held", ballot.Code), 0, 1, 2)}
	wantError(t, "receipts as votes", held.Verify(home.Network), "does not hold")
}

func TestVotesOfDifferentTermsDoNotAddUp(t *testing.T) {
	cert := home.stretch(1).Certificate
	for _, term := range []Term{{2, 2, 3}, {1, 3, 3}, {1, 2, 4}} {
		other := cert.Ballot
		other.Term = term
		cert.Proof[2] = home.certify(other).Proof[2]
		wantError(t, "mixed terms", cert.Verify(home.Network), "does not hold")
	}
}

func TestAVoteFromAnOutdatedEpochVoidsAQuorum(t *testing.T) {
	for _, kind := range []string{"certificate", "root"} {
		p := provables()[kind]
		with := func(epochs Epochs) Proof {
			return append(home.prove(p.statement, 0, 1), home.attest(2, epochs, p.statement))
		}
		wantError(t, kind+", a voter is outdated", p.verify(with(Epochs{1, 2, 1, 1, 1})), "operator 1 voted in an epoch")
		wantError(t, kind+", no epochs", p.verify(with(nil)), "lacks its epochs")
		wantError(t, kind+", too few epochs", p.verify(with(Epochs{1, 1, 1})), "lacks its epochs")
		if err := p.verify(with(Epochs{1, 1, 2, 7, 7})); err != nil {
			t.Errorf("%s: newer epochs of the voter itself, and of those who did not vote: %v", kind, err)
		}
		laundered := with(Epochs{1, 2, 1, 1, 1})
		laundered[2].Epochs = firstEpochs
		wantError(t, kind+", epochs edited after signing", p.verify(laundered), "does not hold")
	}
}

func TestAReceiptIsForOneNote(t *testing.T) {
	ids := []NoteID{{1}, {2}, {3}}
	batch := NewTree(ids)
	r := Receipt{batch.Path(0), home.prove(HeldStatement(home.Network, batch.Root()), 2, 3, 4)}
	for _, id := range append(ids, NoteID(batch.Root())) {
		if err := r.Verify(home.Network, id); (err == nil) != (id == ids[0]) {
			t.Errorf("note %v: got %v", id, err)
		}
	}
	wantError(t, "an inner node as a note", (&Receipt{Path{Size: 1}, r.Proof}).Verify(home.Network, NoteID(batch.Root())), "does not hold")
}

func TestAStretchIsConsecutiveHeadersOfOneChain(t *testing.T) {
	for name, spoil := range map[string]func(*Stretch){
		"no headers":          func(s *Stretch) { s.Headers = nil },
		"a number skipped":    func(s *Stretch) { s.Headers = slices.Delete(s.Headers, 1, 2) },
		"the last one cut":    func(s *Stretch) { s.Headers = s.Headers[:2] },
		"an uncertified tail": func(s *Stretch) { s.Headers = home.stretch(4).Headers },
		"out of order":        func(s *Stretch) { slices.Reverse(s.Headers[:2]) },
	} {
		s := home.stretch(3)
		spoil(s)
		if s.Verify(home.Network, alice.Address()) == nil {
			t.Errorf("%s: verified", name)
		}
	}
	wantError(t, "another chain", home.stretch(3).Verify(home.Network, bob.Address()), "another chain")
}

func TestARootIsOfOneAccount(t *testing.T) {
	other := Account{Name: "other", Partitions: treasury.Partitions}
	wantError(t, "another account", home.root().Verify(home.Network, &other), "another account")
	for name, leaves := range map[string][]Leaf{
		"a partition left out": home.root().Leaves[:1],
		"another order":        {home.root().Leaves[1], home.root().Leaves[0]},
	} {
		r := Root{Account: treasury.ID(home.Network), Leaves: leaves}
		r.Proof = home.prove(r.Statement(home.Network), 0, 1, 2)
		wantError(t, name, r.Verify(home.Network, &treasury), "another account")
	}
	empty := Root{Account: new(Account).ID(home.Network)}
	wantError(t, "no leaves", empty.Verify(home.Network, new(Account)), "another account")
}

// everyByteCounts checks that v verifies at home, and neither abroad nor with any byte changed.
func everyByteCounts[T any, P codec.Pointer[T]](t *testing.T, v P, verify func(P, *Network) error) {
	t.Helper()
	if err := verify(received(t, v), home.Network); err != nil {
		t.Fatalf("%T: %v", v, err)
	}
	if verify(received(t, v), abroad.Network) == nil {
		t.Errorf("%T verifies in another network", v)
	}
	for i := range codec.Encode(v) {
		changed, got := codec.Encode(v), P(new(T))
		changed[i] ^= 1
		if codec.Decode(changed, got) == nil && verify(got, home.Network) == nil {
			t.Errorf("%T verifies with byte %d changed", v, i)
		}
	}
}

func TestNothingSignedSurvivesAChangedByteOrAnotherNetwork(t *testing.T) {
	everyByteCounts(t, home.stretch(2), func(s *Stretch, net *Network) error { return s.Verify(net, alice.Address()) })
	everyByteCounts(t, home.stretch(1), func(s *Stretch, net *Network) error { return s.Verify(net.Afresh(), alice.Address()) })
	everyByteCounts(t, home.root(), func(r *Root, net *Network) error { return r.Verify(net, &treasury) })

	note := home.note(bob, home.transition().Stamp(0))
	everyByteCounts(t, &note, func(n *Note, net *Network) error { return CheckNotes(net, []Note{*n}) })

	token := Token{Operator: 4, ID: TokenID{1}, Rate: 100}
	token.Sign(home.Network, home.keys[4])
	everyByteCounts(t, &token, (*Token).Verify)

	transition := home.transition()
	transition.Sign(home.Network, alice)
	sources := transition.Sources // a hint, and not signed
	transition.Sources = nil
	everyByteCounts(t, transition, func(x *Transition, net *Network) error {
		x.Sources = sources
		return x.Check(net)
	})
}

func TestOnlyAnOperatorIssuesTokens(t *testing.T) {
	for name, key := range map[string]Key{"a client": alice, "another operator": home.keys[1]} {
		token := Token{Operator: 0}
		token.Sign(home.Network, key)
		wantError(t, name, token.Verify(home.Network), "not issued")
	}
}

func TestACredentialIsGoodOnOneConnection(t *testing.T) {
	challenge := Challenge{1, Hash{2}}
	answer := challenge.Answer(home.Network, alice)
	if !challenge.Accepts(home.Network, answer) {
		t.Fatal("the right answer was refused")
	}
	for name, accepted := range map[string]bool{
		"on another connection": (&Challenge{1, Hash{3}}).Accepts(home.Network, answer),
		"at another operator":   (&Challenge{2, Hash{2}}).Accepts(home.Network, answer),
		"in another network":    challenge.Accepts(abroad.Network, answer),
		"for another address":   challenge.Accepts(home.Network, &Credential{Address: bob.Address(), Signature: answer.Signature}),
	} {
		if accepted {
			t.Errorf("accepted %s", name)
		}
	}
}
