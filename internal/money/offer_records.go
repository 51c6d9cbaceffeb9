package money

import (
	"encoding/binary"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// The tables of trades. A teller has the first three for each maker, and a desk for itself.
// Each offer has a record of its own, so a fill rewrites only that, and a new list only itself.
const (
	OfferTable   = "T" // a Standing for each offer
	MakerTable   = "M" // the Refs of a maker's offers
	ListTable    = "L" // a desk's latest list
	ExpiryTable  = "U" // a teller's: when to look at each maker's offers again, in the order of time
	OutcomeTable = "B" // a desk's: the Ending of each of its takes and offers
)

// A Standing is an open offer. Its Amount is what is left, or at its desk what has yet to be accounted for.
type Standing struct {
	slip.Offer
	Maker    format.Address
	Made     uint64    // at a teller, the desk's transition that sent it. It is 0 for a wallet's.
	At       slip.Time // at a teller, the time of its note
	Released uint64    // at its desk, how much has come back
}

// Code implements codec.Value.
func (s *Standing) Code(c *codec.Coder) {
	s.Offer.Code(c)
	s.Maker.Code(c)
	codec.Uint(c, &s.Made)
	codec.Uint(c, &s.At)
	codec.Uint(c, &s.Released)
}

// OfferKey holds a Standing.
func OfferKey(maker format.Address, ref slip.Ref) string {
	return OfferTable + string(maker[:len(slip.Wallet{})]) + string(ref[:])
}

// MakerKey is present while a maker has offers.
func MakerKey(maker slip.Wallet) string { return MakerTable + string(maker[:]) }

// ListKey holds a desk's latest list.
func ListKey(desk format.Address) string { return ListTable + string(desk[:len(slip.Wallet{})]) }

// A shelf lets the rules find a maker's offers, since they cannot list records.
type shelf struct {
	maker  format.Address
	refs   []slip.Ref
	lookAt slip.Time // of its record in the ExpiryTable, or 0
}

func (s *shelf) Code(c *codec.Coder) {
	s.maker.Code(c)
	codec.List(c, &s.refs, slip.MaxDeskOffers)
	codec.Uint(c, &s.lookAt)
}

func expiryKey(at slip.Time, maker slip.Wallet) string {
	return ExpiriesFrom(at) + string(maker[:])
}

// ExpiriesFrom returns a key that comes after those of the ExpiryTable with an earlier time, and before all others.
func ExpiriesFrom(t slip.Time) string {
	return string(binary.BigEndian.AppendUint64([]byte(ExpiryTable), uint64(t)))
}

// A stampedList is a list, with the place of the output that brought it.
type stampedList struct {
	number uint64
	index  uint16
	slip.List
}

func (l *stampedList) Code(c *codec.Coder) {
	codec.Uint(c, &l.number)
	codec.Uint(c, &l.index)
	l.List.Code(c)
}

// quote gives an offer the list's price and expiry, and reports whether the list has it.
func (l *stampedList) quote(o *Standing) bool {
	i := slices.IndexFunc(l.Quotes, func(q slip.Quote) bool { return q.Offer == o.Ref.Handle() })
	if i >= 0 {
		o.Want, o.Until = l.Quotes[i].Want, l.Quotes[i].Until
	}
	return i >= 0
}

func (d *Draft) shelfOf(maker format.Address) *shelf {
	s, _ := load[shelf](d, MakerKey(slip.WalletOf(maker)))
	s.maker = maker
	return &s
}

// offersOn returns a shelf's offers as they were made, with what is left of them.
func (d *Draft) offersOn(s *shelf) (all []*Standing) {
	for _, ref := range s.refs {
		if o, found := load[Standing](d, OfferKey(s.maker, ref)); found {
			o.Maker, o.Ref = s.maker, ref
			all = append(all, &o)
		}
	}
	return all
}

// shelve stores a new offer, or returns why its maker has no room for it.
func (d *Draft) shelve(o *Standing, most int) slip.Reason {
	s := d.shelfOf(o.Maker)
	switch {
	case slices.Contains(s.refs, o.Ref):
		return slip.OtherTerms
	case len(s.refs) >= most:
		return slip.ManyOffers
	}
	s.refs = append(s.refs, o.Ref)
	d.put(MakerKey(slip.WalletOf(o.Maker)), s)
	d.put(OfferKey(o.Maker, o.Ref), o)
	return slip.None
}

// reduce takes an amount off an offer, and deletes one that has nothing left.
func (d *Draft) reduce(o *Standing, less uint64) {
	o.Amount -= less
	if o.Amount > 0 {
		d.put(OfferKey(o.Maker, o.Ref), o)
		return
	}
	d.set(OfferKey(o.Maker, o.Ref), nil)
	s := d.shelfOf(o.Maker)
	s.refs = slices.DeleteFunc(s.refs, func(ref slip.Ref) bool { return ref == o.Ref })
	d.store(s, s.lookAt)
}

// store writes a shelf, and moves its record in the ExpiryTable. An empty shelf has neither.
func (d *Draft) store(s *shelf, lookAt slip.Time) {
	w := slip.WalletOf(s.maker)
	if len(s.refs) == 0 {
		lookAt = 0
	}
	if lookAt != s.lookAt && s.lookAt > 0 {
		d.set(expiryKey(s.lookAt, w), nil)
	}
	if lookAt != s.lookAt && lookAt > 0 {
		d.set(expiryKey(lookAt, w), []byte{1})
	}
	s.lookAt = lookAt
	if len(s.refs) == 0 {
		d.set(MakerKey(w), nil)
	} else {
		d.put(MakerKey(w), s)
	}
}
