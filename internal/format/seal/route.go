package seal

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// An Origin names one output of a committed transition. With Number 0 it names a direct note, and Partition is its sender.
type Origin struct {
	Partition format.Address // that paid it
	Number    uint64
	Index     uint16
	Note      format.NoteID
}

// Code implements codec.Value.
func (o *Origin) Code(c *codec.Coder) {
	o.Partition.Code(c)
	codec.Uint(c, &o.Number)
	codec.Uint(c, &o.Index)
	o.Note.Code(c)
}

// A Route says how an output relates to other notes. That of a plain payment is zero.
type Route struct {
	// Returns is the payment that this note gives back. The other fields then repeat that payment's.
	Returns *Origin
	// PassTo asks the recipient, a desk, to pay this address out of what it owes the sender. It may be the desk's own.
	PassTo *format.Address
	// For is the wallet's note that a desk passes on with this one.
	For *Origin
	// Whole is the amount of the payment that this note is a part of, or 0 if it is all of it.
	Whole uint64
	// Payout says that a desk pays a sender whom it lists. That money leaves the treasury, and no desk owes it.
	Payout bool
	// Debts says that the memo holds a leaving desk's debts to wallets, for its heir. There is no amount.
	Debts bool
	// Countersignature is on a direct note from a key that came from a recovery. Sealing sets it.
	Countersignature *format.Countersignature
}

// The bits of a route's first byte.
const (
	hasReturns uint8 = 1 << iota
	isPayout
	isDebts
	isCountersigned
)

func bit(set bool, value uint8) uint8 {
	if set {
		return value
	}
	return 0
}

// Code implements codec.Value.
func (r *Route) Code(c *codec.Coder) {
	flags := bit(r.Returns != nil, hasReturns) | bit(r.Payout, isPayout) | bit(r.Debts, isDebts) | bit(r.Countersignature != nil, isCountersigned)
	codec.Uint(c, &flags)
	if c.Decoding() {
		*r = Route{Payout: flags&isPayout != 0, Debts: flags&isDebts != 0}
	}
	if flags > hasReturns|isPayout|isDebts|isCountersigned {
		c.Fail(errors.New("a route has an unknown flag"))
	}
	if flags&hasReturns != 0 {
		codec.Ref(c, &r.Returns)
	}
	codec.Option(c, &r.PassTo)
	codec.Option(c, &r.For)
	codec.Uint(c, &r.Whole)
	if flags&isCountersigned != 0 {
		codec.Ref(c, &r.Countersignature)
	}
}

// Declines reports whether the note only says that the direct note Returns.Note was not credited. Its memo says why.
func (r *Route) Declines() bool { return r.Returns != nil && r.Returns.Number == 0 }

// codeLast codes a route at the end of a plaintext, where a zero one takes no bytes.
func (r *Route) codeLast(c *codec.Coder) {
	if *r == (Route{}) && !c.More() {
		return
	}
	r.Code(c)
	if *r == (Route{}) {
		c.Fail(errors.New("an empty route must be left out"))
	}
}

// fits reports whether a note with this stamp and amount may have the route.
func (r *Route) fits(stamp *format.Stamp, amount uint64) bool {
	if *r == (Route{}) {
		return true
	}
	if r.Countersignature != nil {
		return stamp == nil && *r == Route{Countersignature: r.Countersignature}
	}
	if r.Debts {
		return stamp != nil && amount == 0 && *r == Route{Debts: true}
	}
	return stamp != nil && amount > 0 && (r.PassTo == nil || r.For == nil)
}

// IsTagged reports whether a transition's tags show the payment that a return with this route gives back.
func IsTagged(net *format.Network, key format.Key, tags []byte, payee format.Address, asset string, amount uint64, route Route) bool {
	paid := route.Returns
	at := int(paid.Index) * ledger.TagBytes
	route.Returns = nil
	return at+ledger.TagBytes <= len(tags) && ledger.Tag(tags[at:]) == ledger.TagOf(net, key, paid.Note, payee, asset, amount, &route)
}
