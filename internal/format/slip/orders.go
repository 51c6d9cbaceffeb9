package slip

import (
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An Order asks a wallet's home to pay out of its account. Each try is a new note with the same Ref and Terms.
type Order struct {
	Ref       Ref
	Deadline  Time // after which it is refused, unless it is a repeat
	Payee     format.Address
	Asset     string
	Amount    uint64
	Enclosure []byte // empty if there is no memo
	// AnswerTo is ignored. An order of an earlier release may have one.
	AnswerTo *format.Address
	Guard    *Guard
}

// A Guard has an order refused if the teller has paid another device's guarded order, of which this device knew nothing.
type Guard struct {
	Device Device
	Seen   uint64 // the entry of the last verdict that the device knew of
}

// A Device is a random name for one of the stores that a wallet is used from.
type Device [8]byte

// Code implements codec.Value.
func (g *Guard) Code(c *codec.Coder) {
	c.Fixed(g.Device[:])
	codec.Uint(c, &g.Seen)
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Coder) {
	o.Ref.Code(c)
	codec.Uint(c, &o.Deadline)
	o.codeTerms(c)
	answered, guarded := o.AnswerTo != nil, o.Guard != nil
	c.BoolPair(&answered, &guarded)
	if answered {
		codec.Ref(c, &o.AnswerTo)
	}
	if guarded {
		codec.Ref(c, &o.Guard)
	}
	require(c, o.Amount > 0, "an order has no amount")
}

func (o *Order) codeTerms(c *codec.Coder) {
	o.Payee.Code(c)
	codeAmount(c, &o.Asset, &o.Amount)
	c.Bytes(&o.Enclosure, MaxEnclosure)
}

func (*Order) fits(output bool) bool { return !output }

// Terms tells a wallet which of its orders with one Ref a verdict is about. A wallet can make two match, so no teller relies on it.
type Terms [8]byte

// Terms covers the payee, the amount and the enclosure.
func (o *Order) Terms() (terms Terms) {
	codec.Borrow(o.codeTerms, func(encoded []byte) {
		digest := sha256.Sum256(encoded)
		terms = Terms(digest[:])
	})
	return terms
}

// Payment returns what o pays, if it is payer's.
func (o *Order) Payment(payer format.Address) Payment {
	return Payment{Payer: payer, Payee: o.Payee, Ref: o.Ref, Asset: o.Asset, Amount: o.Amount}
}

// An Inquiry is the empty order. It opens a wallet's account, and fetches its balances.
type Inquiry struct {
	Ref   Ref              // for the answer to repeat
	Desks []format.Address // the answer says which of these have swept
}

// Code implements codec.Value.
func (q *Inquiry) Code(c *codec.Coder) {
	q.Ref.Code(c)
	codec.List(c, &q.Desks, format.MaxPartitions)
}

func (*Inquiry) fits(output bool) bool { return !output }

// A Recall asks to undo a credit that is still unclaimed. A wallet sends it to its own home, and a member to the payee's.
// If the payee itself sends it, it turns the credit down.
type Recall struct {
	Payer, Payee format.Address
	Ref          Ref // of the payment
}

// Code implements codec.Value.
func (r *Recall) Code(c *codec.Coder) {
	r.Payer.Code(c)
	r.Payee.Code(c)
	r.Ref.Code(c)
}

func (*Recall) fits(bool) bool { return true }

// A Denial tells a member why its Recall moved nothing.
type Denial struct {
	Recall
	Reason Reason
}

// Code implements codec.Value.
func (d *Denial) Code(c *codec.Coder) {
	d.Recall.Code(c)
	d.Reason.Code(c)
	require(c, d.Reason != None, "a denial has no reason")
}

func (*Denial) fits(output bool) bool { return output }

// A Question asks the payee's home what a Recall would come to. The answer is a Denial under the Ref Asked, so it passes for no recall's.
type Question struct {
	Recall
	Asked Ref
}

// Code implements codec.Value.
func (q *Question) Code(c *codec.Coder) {
	q.Recall.Code(c)
	q.Asked.Code(c)
}

func (*Question) fits(output bool) bool { return !output }
