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

// OnlyAsks is the Deadline of an order that fetches an earlier verdict. With none it gets a Denial, and no verdict.
const OnlyAsks Time = 1

// A Guard has an order or a deal refused if the teller has made another device's, of which this device knew nothing.
type Guard struct {
	Device Device
	Seen   uint64 // the entry of the last verdict that the device knew of
	Dated  Time   // that verdict's time, or 0. It tells an entry that a recovery has lost from the next with its number.
}

// A Device is a random name for one of the stores that a wallet is used from.
type Device [8]byte

// The kinds of guard, which a slip has in the highest of its flags.
const (
	noGuard uint8 = iota
	undatedGuard
	datedGuard
)

// codeGuarded codes a byte of flags with the guard's kind above them, then what those announce, and then the guard.
func codeGuarded(c *codec.Coder, p **Guard, announced func(), flags ...*bool) {
	var bits uint8
	if g := *p; g != nil {
		bits = undatedGuard + uint8(min(g.Dated, 1))
	}
	bits <<= len(flags)
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	codec.Uint(c, &bits)
	for _, flag := range flags {
		if c.Decoding() {
			*flag = bits&1 != 0
		}
		bits >>= 1
	}
	announced()
	if bits == noGuard {
		return
	}
	if c.Decoding() {
		*p = new(Guard)
	}
	c.Fixed((*p).Device[:])
	codec.Uint(c, &(*p).Seen)
	if bits != undatedGuard {
		codec.Uint(c, &(*p).Dated)
		require(c, bits == datedGuard && (*p).Dated > 0, "a guard is of an unknown kind, or has a time of 0")
	}
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Coder) {
	o.Ref.Code(c)
	codec.Uint(c, &o.Deadline)
	o.codeTerms(c)
	answered := o.AnswerTo != nil
	codeGuarded(c, &o.Guard, func() {
		if answered {
			codec.Ref(c, &o.AnswerTo)
		}
	}, &answered)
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
