package slip

import (
	"crypto/sha256"
	"math/bits"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Limits of offers.
const (
	MaxWalletOffers      = 8
	MaxDeskOffers        = 64
	MaxOfferLife    Time = 7 * 24 * 3600 * 1000
	// DealLife is how long after a try a teller still fills a take, or makes a wallet's offer. Prices grow old.
	DealLife Time = 60 * 1000
)

// A Deal is an Offer or a Take. A wallet orders one by a direct note. A desk's is an output, and carries the money.
type Deal interface {
	Slip
	// Order returns what it has in common with a payment. The payee is the other party, or zero.
	Order() Order
	// Digest covers its terms, which are the same in each try.
	Digest() format.Hash
}

// TermsOf returns what a verdict on a deal has as its Terms.
func TermsOf(deal Deal) Terms {
	digest := deal.Digest()
	return Terms(digest[:])
}

func digestOf(kind string, terms func(*codec.Coder)) format.Hash {
	return sha256.Sum256(codec.Write(append(make([]byte, 0, 192), kind...), terms))
}

// A Price is so much of an offer's asset for so much of the other. It does not depend on what is left.
type Price struct {
	Give uint64 `json:"give"`
	Want uint64 `json:"want"`
}

// Buys returns what an amount buys, rounded down. It is not ok if that passes 64 bits.
func (p Price) Buys(paid uint64) (got uint64, ok bool) {
	high, low := bits.Mul64(paid, p.Give)
	if high >= p.Want {
		return 0, false
	}
	got, _ = bits.Div64(high, low, p.Want)
	return got, true
}

// Charge returns what a taker pays of an amount: the least that buys as much as all of it would.
func (p Price) Charge(most uint64) uint64 {
	got, ok := p.Buys(most)
	if !ok || got == 0 {
		return most
	}
	high, low := bits.Mul64(got, p.Want)
	cost, rest := bits.Div64(high, low, p.Give)
	return cost + min(rest, 1)
}

// An Offer has a teller reserve an amount, and sell it to whoever pays the price.
type Offer struct {
	Ref    Ref
	Until  Time // its expiry, which is no part of its terms
	Asset  string
	Amount uint64 // at this teller. In an Offers it is what is left.
	For    string // the asset that it wants
	Price
	Taker format.Address // zero if anybody may take it
	Whole bool           // no part of it can be taken
	Guard *Guard         // of a wallet's order, and no part of its terms
}

// Code implements codec.Value.
func (o *Offer) Code(c *codec.Coder) {
	o.Ref.Code(c)
	codec.Uint(c, &o.Until)
	o.codeTerms(c, &o.Guard)
	require(c, o.Amount > 0 && o.Give > 0 && o.Want > 0 && o.Asset != o.For, "an offer has no amount, no price, or only one asset")
}

func (o *Offer) codeTerms(c *codec.Coder, guard **Guard) {
	codeAmount(c, &o.Asset, &o.Amount)
	codeAmount(c, &o.For, &o.Want)
	codec.Uint(c, &o.Give)
	named := o.Taker != format.Address{}
	codeGuarded(c, guard, func() {
		if named {
			o.Taker.Code(c)
			require(c, o.Taker != format.Address{}, "a taker of zeros must be left out")
		}
	}, &named, &o.Whole)
}

func (*Offer) fits(bool) bool { return true }

// Order implements Deal.
func (o *Offer) Order() Order {
	return Order{Ref: o.Ref, Deadline: o.Until, Payee: o.Taker, Asset: o.Asset, Amount: o.Amount, Guard: o.Guard}
}

// Digest implements Deal.
func (o *Offer) Digest() format.Hash {
	return digestOf("noterelay offer", func(c *codec.Coder) { o.codeTerms(c, new(*Guard)) })
}

// A Take buys from an offer, or is refused whole. It names all that its sender relies on, so no link needs a signature.
type Take struct {
	Ref      Ref
	Deadline Time // no part of its terms, and nor is the Guard
	Maker    format.Address
	Offer    Ref
	Asset    string
	Amount   uint64 // the most that it pays
	For      string // the asset that it gets
	Least    uint64 // of that
	Guard    *Guard
}

// Code implements codec.Value.
func (t *Take) Code(c *codec.Coder) {
	t.Ref.Code(c)
	codec.Uint(c, &t.Deadline)
	t.codeTerms(c)
	codeGuarded(c, &t.Guard, func() {})
	require(c, t.Amount > 0 && t.Least > 0, "a take pays nothing, or asks for nothing")
}

func (t *Take) codeTerms(c *codec.Coder) {
	t.Maker.Code(c)
	t.Offer.Code(c)
	codeAmount(c, &t.Asset, &t.Amount)
	codeAmount(c, &t.For, &t.Least)
}

func (*Take) fits(bool) bool { return true }

// Order implements Deal.
func (t *Take) Order() Order {
	return Order{Ref: t.Ref, Deadline: t.Deadline, Payee: t.Maker, Asset: t.Asset, Amount: t.Amount, Guard: t.Guard}
}

// Digest implements Deal.
func (t *Take) Digest() format.Hash { return digestOf("noterelay take", t.codeTerms) }

// A Trade is what a Return or an Advice adds when it is about a take or an offer. It names the other party's side.
// Unless something was traded, it has no Asset and no Amount.
type Trade struct {
	Taker  bool   `json:"taker"`        // its recipient is the taker, and not the maker
	Ref    Ref    `json:"ref,omitzero"` // the other party's: the offer's for a taker, and the take's for a maker
	Asset  string `json:"asset,omitempty"`
	Amount uint64 `json:"amount,omitempty,string"` // of the leg that the slip itself does not have
}

// Code implements codec.Value.
func (t *Trade) Code(c *codec.Coder) {
	c.Bool(&t.Taker)
	t.Ref.Code(c)
	codeAmount(c, &t.Asset, &t.Amount)
}

// TradeID returns what both parties call a trade.
func TradeID(taker format.Address, take Ref) string { return taker.String() + "." + take.String() }

// Filled reports whether both legs were paid. It is false for nil.
func (t *Trade) Filled() bool { return t != nil && t.Amount > 0 }

// Releases reports the return of what was left of an offer, or of a take. It is false for nil.
func (t *Trade) Releases() bool { return t != nil && !t.Taker && t.Amount == 0 }
