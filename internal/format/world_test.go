package format

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// A world is a network of five operators whose keys the tests hold.
type world struct {
	*Network
	keys []Key
}

var (
	alice, bob = KeyFromSeed([32]byte{'a'}), KeyFromSeed([32]byte{'b'})
	treasury   = Account{Name: "treasury", Partitions: []Address{alice.Address(), bob.Address()}}

	// The same operators run both networks.
	home, abroad = newWorld("home"), newWorld("abroad")
)

func newWorld(name string) (w world) {
	var operators []Operator
	for i := range byte(5) {
		w.keys = append(w.keys, KeyFromSeed([32]byte{i}))
		operators = append(operators, Operator{Key: w.keys[i].Address()})
	}
	var err error
	w.Network, err = NewNetwork(name, 1024, operators)
	if err != nil {
		panic(err)
	}
	return w
}

var firstEpochs = Epochs{1, 1, 1, 1, 1}

// attest signs a statement, in a round with one other.
func (w world) attest(operator uint8, epochs Epochs, statement Hash) Attestation {
	a := Attestation{Operator: operator, Epochs: epochs}
	SignRound(w.Network, w.keys[operator], []Hash{a.Leaf(w.Network, statement), {operator}}, []*Attestation{&a, {}})
	return a
}

func (w world) prove(statement Hash, operators ...uint8) (p Proof) {
	for _, operator := range operators {
		p = append(p, w.attest(operator, firstEpochs, statement))
	}
	return p
}

func (w world) certify(b Ballot) Certificate {
	return Certificate{b, w.prove(b.Statement(w.Network), 0, 2, 4)}
}

func (w world) note(to Key, stamp *Stamp) Note {
	n := NewNote(to.Address(), time.UnixMilli(1_800_000_000_000), stamp)
	n.Sealed = []byte("sealed")
	n.Identify(w.Network)
	return n
}

// transition returns alice's first, unsigned. It binds her chain, consumes a note and pays two.
func (w world) transition() *Transition {
	t := &Transition{
		Header:   Header{Partition: alice.Address(), Number: 1, Account: treasury.ID(w.Network), Marks: []uint64{0, 0}, Checkpoint: 1},
		Change:   []byte("change"),
		Binding:  &Account{Name: treasury.Name, Partitions: slices.Clone(treasury.Partitions)},
		Consumed: []NoteID{w.note(alice, nil).ID},
		Sources:  []Source{{Position{Lane{0, 1}, 1}, 1}},
	}
	t.Outputs = []Note{w.note(bob, t.Stamp(0)), w.note(bob, t.Stamp(1))}
	return t
}

func (w world) stretch(length int) *Stretch {
	s, hash := new(Stretch), Hash{}
	for i := range length {
		s.Headers = append(s.Headers, Header{Partition: alice.Address(), Number: uint64(i + 1), Previous: hash})
		hash = s.Headers[i].Hash(w.Network)
	}
	s.Certificate = w.certify(Ballot{alice.Address(), Term{1, 2, 3}, uint64(length), hash})
	return s
}

func (w world) root() *Root {
	r := &Root{Account: treasury.ID(w.Network), Leaves: []Leaf{w.stretch(2).Headers[1].Leaf(w.Network), {Partition: bob.Address()}}}
	r.Proof = w.prove(r.Statement(w.Network), 1, 2, 3)
	return r
}

// received returns v as the other end of a connection has it.
func received[T any, P codec.Pointer[T]](t testing.TB, v P) P {
	t.Helper()
	got := P(new(T))
	if err := codec.Decode(codec.Encode(v), got); err != nil {
		t.Fatal(err)
	}
	return got
}
