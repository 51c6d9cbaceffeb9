package slip

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Handle is the start of an offer's Ref. A desk gives no two of its offers the same.
type Handle [4]byte

// Handle returns that of the offer with this Ref.
func (r Ref) Handle() Handle { return Handle(r[:]) }

// A Quote is what can change of an offer.
type Quote struct {
	Offer Handle
	Want  uint64
	Until Time
}

// A List has all the offers that a desk keeps open at one teller, in the order of their expiries.
// The one with the highest stamp sets the price of each offer of an earlier transition, and ends any that it leaves out.
type List struct{ Quotes []Quote }

// Code implements codec.Value. Operators keep lists for ever, so each expiry is coded by its distance from the last.
func (l *List) Code(c *codec.Coder) {
	var last Time
	codec.Each(c, &l.Quotes, MaxDeskOffers, func(c *codec.Coder, q *Quote) {
		c.Fixed(q.Offer[:])
		codec.Uint(c, &q.Want)
		later := q.Until - last
		codec.Uint(c, &later)
		if c.Decoding() {
			q.Until = last + later
		}
		require(c, q.Want > 0 && q.Until >= last, "a list has a price of 0, or an expiry over 64 bits")
		last = q.Until
	})
}

func (*List) fits(output bool) bool { return output }

// A Cancel ends a wallet's offer. If the offer's Ref has no verdict yet, it is refused for good.
// The answer is an Offers, with the offer if this note has ended it.
type Cancel struct {
	Ref   Ref // for the answer to repeat
	Offer Ref
}

// Code implements codec.Value.
func (s *Cancel) Code(c *codec.Coder) {
	s.Ref.Code(c)
	s.Offer.Code(c)
}

func (*Cancel) fits(output bool) bool { return !output }

// A Look asks a teller for those of a maker's offers which its sender owns or may take. It changes nothing.
type Look struct {
	Ref   Ref // for the answer to repeat
	Maker format.Address
}

// Code implements codec.Value.
func (l *Look) Code(c *codec.Coder) {
	l.Ref.Code(c)
	l.Maker.Code(c)
}

func (*Look) fits(output bool) bool { return !output }

// An Offers answers a Look or a Cancel.
type Offers struct {
	Ref    Ref
	Offers []Offer
}

// Code implements codec.Value.
func (o *Offers) Code(c *codec.Coder) {
	o.Ref.Code(c)
	codec.List(c, &o.Offers, MaxDeskOffers)
}

func (*Offers) fits(output bool) bool { return output }
