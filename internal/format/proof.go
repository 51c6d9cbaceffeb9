package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"noterelay.example/noterelay/internal/format/codec"
)

// An Epoch names one life of a replica, between two catch-ups. Its high half
// counts, and its low half is random, so that two processes never claim the same one.
type Epoch uint64

// FirstEpoch is the epoch of an operator's first disks.
const FirstEpoch Epoch = 1

// Epochs holds the newest epoch known of each operator's replica of one shard.
// A value is shared, and never changed in place.
type Epochs []Epoch

// Code implements codec.Value.
func (e *Epochs) Code(c *codec.Coder) {
	if m := memoryOf(c); m != nil {
		m.codeEpochs(c, e)
	} else {
		codec.SharedUints(c, (*[]Epoch)(e), MaxOperators)
	}
}

// An Attestation is one operator's word for a statement, given after fsync. A
// node signs once for each disk round: the root of a Tree of that round's statements.
type Attestation struct {
	Operator  uint8
	Epochs    Epochs // empty in a receipt, which spans shards
	Path      Path
	Signature Signature
}

// Code implements codec.Value.
func (a *Attestation) Code(c *codec.Coder) {
	codec.Uint(c, &a.Operator)
	a.Epochs.Code(c)
	a.Path.Code(c)
	a.Signature.Code(c)
}

// Leaf is what a round's tree holds for a statement.
func (a *Attestation) Leaf(net *Network, statement Hash) Hash {
	return net.Digest("attestation", func(c *codec.Coder) {
		statement.Code(c)
		a.Epochs.Code(c)
	})
}

// SignRound completes the attestations of one round, given their leaves.
func SignRound(net *Network, key Key, leaves []Hash, attestations []*Attestation) {
	tree := NewTree(leaves)
	root := tree.Root()
	signature := net.Sign(key, net.Digest("round", root.Code))
	net.roundCache().add(signedRound{key.Address(), root, signature}) // it comes back in peers' certificates
	for i, a := range attestations {
		a.Path, a.Signature = tree.Path(i), signature
	}
}

// ErrUnknownSigner means that an attestation is forged, or else by a key whose handover is not known here.
var ErrUnknownSigner = errors.New("signature does not hold")

var errBadPath = errors.New("a Merkle path is malformed")

// Verify checks that the operator attested statement, with the key that holds its seat now.
func (a *Attestation) Verify(net *Network, statement Hash) error {
	held, err := a.signedIn(net, net.roster(), statement)
	if err == nil && held.last != always.last {
		return fmt.Errorf("operator %d signed with a key that has been replaced", a.Operator)
	}
	return err
}

// signedIn finds which of its seat's keys attested statement, and returns that key's generations.
func (a *Attestation) signedIn(net *Network, r *roster, statement Hash) (span, error) {
	if int(a.Operator) >= len(net.Operators) {
		return span{}, errNoSuchOperator
	}
	root, err := a.Path.Root(a.Leaf(net, statement))
	if err != nil {
		return span{}, err
	}
	n := net.roundCache().signer(net, r.tenures[a.Operator], root, a.Signature)
	if n < 0 {
		return span{}, fmt.Errorf("operator %d's %w", a.Operator, ErrUnknownSigner)
	}
	return r.spanOf(a.Operator, n), nil
}

type signedRound struct {
	key       Address
	root      Hash
	signature Signature
}

// roundCache verifies each round's signature once, however many proofs it is in.
// A signature picks its own place, and the collector need not look inside. A nil one remembers nothing.
type roundCache [2048]roundPlace

type roundPlace struct {
	sync.Mutex
	good  signedRound
	taken bool
}

func (n *Network) roundCache() *roundCache {
	return n.rounds.use(func() *roundCache { return new(roundCache) })
}

func (c *roundCache) lock(signature Signature) *roundPlace {
	var place *roundPlace
	if c == nil {
		place = new(roundPlace)
	} else {
		place = &c[int(binary.LittleEndian.Uint16(signature[:]))%len(c)]
	}
	place.Lock()
	return place
}

// add takes a round that is known to be well signed.
func (c *roundCache) add(round signedRound) {
	place := c.lock(round.signature)
	defer place.Unlock()
	place.good, place.taken = round, true
}

// signer returns the index of the tenure whose key signed a round, or -1.
func (c *roundCache) signer(net *Network, tenures []*Tenure, root Hash, signature Signature) int {
	place := c.lock(signature)
	defer place.Unlock()
	for i, t := range tenures {
		if place.taken && place.good == (signedRound{t.Key, root, signature}) {
			return i
		}
	}
	digest := net.Digest("round", root.Code)
	for i, t := range slices.Backward(tenures) {
		if net.Verify(t.Key, digest, signature) {
			place.good, place.taken = signedRound{t.Key, root, signature}, true
			return i
		}
	}
	return -1
}

// A Proof is a majority's attestations of one statement, in operator order.
type Proof []Attestation

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Coder) { codec.List(c, (*[]Attestation)(p), MaxOperators) }

// Verify checks that a majority of distinct operators attested statement, with keys that held their seats
// in one and the same generation. Otherwise keys that leak over the years would add up to a majority.
func (p Proof) Verify(net *Network, statement Hash) error {
	if len(p) < net.Majority() {
		return fmt.Errorf("a proof needs %d operators, and has %d", net.Majority(), len(p))
	}
	for i := 1; i < len(p); i++ {
		if p[i].Operator <= p[i-1].Operator {
			return errors.New("a proof repeats an operator, or is out of order")
		}
	}
	roster, together := net.roster(), always
	if net.roundCache() == nil && p.isByPresentKeys(net, roster, statement) {
		return nil
	}
	for i := range p {
		held, err := p[i].signedIn(net, roster, statement)
		if err != nil {
			return err
		}
		together = together.within(held)
	}
	if together.first > together.last {
		return errors.New("a proof's keys never held their seats at the same time")
	}
	return nil
}

// isByPresentKeys checks the signatures together, which saves a third where no round and no signer is familiar.
func (p Proof) isByPresentKeys(net *Network, r *roster, statement Hash) bool {
	all := make([]Signed, len(p))
	for i := range p {
		a := &p[i]
		root, err := a.Path.Root(a.Leaf(net, statement))
		if err != nil || int(a.Operator) >= len(r.tenures) {
			return false
		}
		held := r.tenures[a.Operator]
		all[i] = Signed{held[len(held)-1].Key, net.Digest("round", root.Code), a.Signature}
	}
	return net.VerifyAll(all)
}

// verifyVotes also checks that no signer knew another to have started a new life.
func (p Proof) verifyVotes(net *Network, statement Hash) error {
	if err := p.Verify(net, statement); err != nil {
		return err
	}
	for _, a := range p {
		if len(a.Epochs) != len(net.Operators) {
			return errors.New("a vote lacks its epochs")
		}
	}
	for _, a := range p {
		for _, b := range p {
			if a.Epochs[b.Operator] > b.Epochs[b.Operator] {
				return fmt.Errorf("operator %d voted in an epoch that operator %d knew to be over", b.Operator, a.Operator)
			}
		}
	}
	return nil
}

// HeldStatement says: the notes whose ids make up this Tree are on my disk, or consumed.
func HeldStatement(net *Network, batch Hash) Hash { return net.Digest("held", batch.Code) }

// A Receipt proves that a majority of operators saved a note.
type Receipt struct {
	Path  Path // from the note's id to the root of its batch
	Proof Proof
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	r.Path.Code(c)
	r.Proof.Code(c)
}

// Verify checks that r is a receipt for the note with this id.
func (r *Receipt) Verify(net *Network, id NoteID) error {
	batch, err := r.Path.Root(id)
	if err != nil {
		return err
	}
	return r.Proof.VerifyBatch(net, batch)
}

// VerifyBatch is the half of Receipt.Verify that all the notes of a batch share.
func (p Proof) VerifyBatch(net *Network, batch Hash) error {
	return p.Verify(net, HeldStatement(net, batch))
}
