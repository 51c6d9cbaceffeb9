package ledger

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Payout records in a change that an idempotency key was paid or refused, so that no later writer pays it.
type Payout struct {
	Key   [16]byte // the start of a digest of the idempotency key
	Terms [16]byte // and of the payment
	Note  format.NoteID
}

// Refuses reports whether the key was refused, and not paid. Terms is then the start of keyed.Refusal of the digest.
func (p *Payout) Refuses() bool { return p.Note == NoNote(p.Reason()) }

// NoNote returns what a refusal has in place of a note's id: zeros, and last the number of its slip.Reason, or 0.
func NoNote(reason uint8) (id format.NoteID) {
	id[len(id)-1] = reason
	return id
}

// Reason returns that number, of a payout that Refuses.
func (p *Payout) Reason() uint8 { return p.Note[len(p.Note)-1] }

// Code implements codec.Value.
func (p *Payout) Code(c *codec.Coder) {
	c.Fixed(p.Key[:])
	c.Fixed(p.Terms[:])
	p.Note.Code(c)
}

// MaxReason is the most bytes in the reason why a note was not credited.
const MaxReason = 200

// Uncredited lists the notes of a transition that were not credited for one reason.
type Uncredited struct {
	Reason   string
	Returned bool     // to their payers
	Indexes  []uint64 // in the transition's Consumed
}

// Code implements codec.Value.
func (u *Uncredited) Code(c *codec.Coder) {
	c.Text(&u.Reason, MaxReason)
	c.Bool(&u.Returned)
	codec.Uints(c, &u.Indexes, format.MaxConsumed)
}

// A Change is what a transition keeps at the operators for later writers of its chain.
type Change struct {
	// Balances holds all of them in a checkpoint, and otherwise those that changed.
	Balances Balances
	Payouts  []Payout
	Edits    []Edit // to the register
	// Registered says that the chain has a register. Without one, a lone chain's earlier changes need not be read.
	Registered bool
	// Uncredited lets a desk's or a bank's next machine tell what became of the notes that operators kept. It needs Registered.
	Uncredited []Uncredited
	// Movements is an encoded movement.Record, which few readers need. It is nil in a change of an earlier release.
	Movements []byte
}

// Code implements codec.Value. A change ends its input.
func (ch *Change) Code(c *codec.Coder) {
	ch.Balances.Code(c)
	long := ch.Registered || ch.Movements != nil
	if !c.More() && len(ch.Payouts) == 0 && !long {
		return
	}
	// A list of payouts that ends the change is never empty. So an empty one says that the register's part follows.
	var alone []Payout
	if !long {
		alone = ch.Payouts
	}
	codec.List(c, &alone, format.MaxOutputs)
	if len(alone) > 0 {
		ch.Payouts = alone
		return
	}
	codec.List(c, &ch.Payouts, format.MaxOutputs)
	codec.List(c, &ch.Edits, format.MaxChange)
	codec.List(c, &ch.Uncredited, format.MaxConsumed)
	if !c.More() && ch.Movements == nil {
		ch.Registered = true
		return
	}
	c.Bool(&ch.Registered)
	c.Bytes(&ch.Movements, format.MaxChange)
	if len(ch.Movements) == 0 {
		c.Fail(errors.New("an empty record of movements must be left out"))
	}
}

// ErrUnreadable reports a state change that its writer did commit, and that makes no sense.
var ErrUnreadable = errors.New("its state change cannot be read")

// OpenChange checks the change of the transition with header h, and decrypts it.
func OpenChange(net *format.Network, key format.Key, h *format.Header, whole []byte) (change Change, err error) {
	_, sealed, err := format.SplitChange(whole)
	if err != nil || format.ChangeHash(net, whole) != h.ChangeHash {
		return Change{}, fmt.Errorf("transition %d has no state change that matches its header", h.Number)
	}
	if len(sealed) < changeSaltBytes {
		return Change{}, fmt.Errorf("transition %d: %w", h.Number, ErrUnreadable)
	}
	aead, nonce := changeCipher(net, key, sealed[:changeSaltBytes])
	plain, err := aead.Open(nil, nonce, sealed[changeSaltBytes:], nil)
	if err == nil {
		err = codec.Decode(plain, &change)
	}
	if err != nil {
		return Change{}, fmt.Errorf("transition %d: %w: %w", h.Number, ErrUnreadable, err)
	}
	return change, nil
}
