package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

const (
	// MaxOfferLife is how long an offer, or a new price, can last.
	MaxOfferLife = time.Duration(slip.MaxOfferLife) * time.Millisecond
	// TakeLife is how long after a try a teller still fills a take, or makes a wallet's offer.
	TakeLife = time.Duration(slip.DealLife) * time.Millisecond
)

// An Offer gives an Amount of one Asset for Want of the asset For, or any part of that at the same price.
type Offer struct {
	Asset  string
	Amount uint64
	For    string
	Want   uint64
	Life   time.Duration  // from when it is sent, up to MaxOfferLife
	Taker  format.Address // zero lets anybody take it. A wallet's can name only a desk.
	Whole  bool           // no part of it can be taken. A desk's then needs a Taker.
	// Treasury has the account that a wallet offers from. Zero is the default one, or a desk's own.
	Treasury format.Hash
}

// Check returns an ErrInvalid if no teller would take o.
func (o *Offer) Check() error {
	err := errors.Join(ledger.CheckAsset(o.Asset, 1), ledger.CheckAsset(o.For, 1), checkLife(o.Life))
	switch {
	case err != nil:
	case o.Amount == 0 || o.Want == 0:
		err = errors.New("an offer gives an amount above 0, for an amount above 0")
	case o.Asset == o.For:
		err = fmt.Errorf("an offer gives one asset for another, and both are %s", o.Asset)
	case o.Taker != format.Address{}:
		err = seal.CheckAddress(o.Taker)
	}
	if err != nil {
		return Invalid(err)
	}
	return nil
}

func checkLife(life time.Duration) error {
	if life < time.Millisecond || life > MaxOfferLife {
		return fmt.Errorf("an offer lasts from a millisecond to %d days, and not %v", MaxOfferLife/(24*time.Hour), life)
	}
	return nil
}

// OfferTerms returns o as a slip with no Ref, and with its life in place of its expiry.
func OfferTerms(o *Offer) *slip.Offer {
	return &slip.Offer{
		Until: slip.Time(o.Life.Milliseconds()), Asset: o.Asset, Amount: o.Amount, For: o.For,
		Price: slip.Price{Give: o.Amount, Want: o.Want}, Taker: o.Taker, Whole: o.Whole,
	}
}

// A Take pays at most an Amount of the asset that an offer wants: only what the whole units that it gets cost.
type Take struct {
	Offer  *offerlink.Link
	Amount uint64
	// Least is the least that it must get. 0 stands for what the link's price gives, so only a better price can change it.
	Least uint64
}

// Check returns an ErrInvalid if no teller would fill t.
func (t *Take) Check() error {
	if t.Offer == nil {
		return Invalid(errors.New("a take needs the link of an offer"))
	}
	if _, err := offerlink.Parse(t.Offer.String()); err != nil {
		return Invalid(err)
	}
	switch got, fits := t.Offer.Buys(t.Amount); {
	case t.Amount == 0:
		return Invalid(errors.New("a take pays an amount above 0"))
	case t.Least == 0 && !fits:
		return Invalid(slip.OverOffer)
	case t.Least == 0 && got == 0:
		return Invalid(fmt.Errorf("%d %s buys less than 1 %s at the offer's price", t.Amount, t.Offer.For, t.Offer.Asset))
	}
	return nil
}

// TakeTerms returns a t that has passed its Check as a slip with no Ref and no deadline.
func TakeTerms(t *Take) *slip.Take {
	atPrice, _ := t.Offer.Buys(t.Amount)
	return &slip.Take{Maker: t.Offer.Maker, Offer: t.Offer.Ref, Asset: t.Offer.For, Amount: t.Amount, For: t.Offer.Asset, Least: cmp.Or(t.Least, atPrice)}
}

// DealAt returns one try of a deal with such terms.
func DealAt(terms slip.Deal, ref slip.Ref, now slip.Time) slip.Deal {
	if t, isTake := terms.(*slip.Take); isTake {
		try := *t
		try.Ref, try.Deadline = ref, now+slip.Time(TakeLife.Milliseconds())
		return &try
	}
	try := *terms.(*slip.Offer)
	try.Ref, try.Until = ref, now+try.Until
	return &try
}

// DealFingerprint tells whether a wallet repeats an id with the same terms.
func DealFingerprint(net *format.Network, treasury format.Hash, terms slip.Deal) format.Hash {
	return net.Digest("deal", func(c *codec.Coder) {
		treasury.Code(c)
		(&slip.Any{Slip: terms}).Code(c)
	})
}

// DealIn returns the terms of a desk's output of KindOffer or KindTake, which are in its Memo. It is nil for any other.
func DealIn(out *Outgoing) slip.Deal {
	var terms slip.Any
	if out.Kind != KindOffer && out.Kind != KindTake || codec.Decode(out.Memo, &terms) != nil {
		return nil
	}
	deal, _ := terms.Slip.(slip.Deal)
	return deal
}

// A Quote changes one of a desk's offers.
type Quote struct {
	Offer string        // its id, or its link
	Want  uint64        // for the whole amount that it was made with. 0 keeps the price.
	Life  time.Duration // from now. 0 keeps the expiry.
}

// Check returns an ErrInvalid if q could change no offer.
func (q *Quote) Check() error {
	if q.Want == 0 && q.Life == 0 {
		return Invalid(errors.New("a quote needs a new price above 0, or a new life"))
	}
	if err := checkLife(cmp.Or(q.Life, MaxOfferLife)); err != nil {
		return Invalid(err)
	}
	return nil
}

// describeDeal is Describe for a note to a teller.
func (n *Incoming) describeDeal(deal slip.Deal, teller format.Address) {
	o := deal.Order()
	_, isTake := deal.(*slip.Take)
	n.Kind, n.Ref, n.Payee, n.Asset, n.Amount, n.Trade = KindOffer, o.Ref, teller, o.Asset, o.Amount, &slip.Trade{Taker: isTake}
	if isTake {
		n.Kind = KindTake
	}
}

// describeLeg is Describe for a fill or a release. Neither is a payment that has come back.
func (n *Incoming) describeLeg(r *slip.Return) {
	n.Kind, n.Ref, n.Payee, n.Asset, n.Amount, n.Reason, n.Trade = KindRelease, r.Ref, r.By, r.Asset, r.Amount, r.Reason, r.Trade
	if r.Trade.Filled() {
		n.Kind, n.For = KindFill, &seal.Origin{Partition: r.Payee, Note: NoteIDOf(r.Trade.Ref)}
	}
}

// TradeID returns what both parties' statements call the trade that the note tells its recipient of, or "".
func (n *Incoming) TradeID(recipient format.Address) string {
	if !n.Trade.Filled() || n.Stamp == nil {
		return ""
	}
	m := n.Movement(n.Stamp.Account)
	m.Payee = OwnerOfLeg(n)
	return m.TradeID(recipient)
}

// OwnerOfLeg returns the desk whose deal a teller's note is about, which is not its recipient if that is an heir. It is zero for any other note.
func OwnerOfLeg(n *Incoming) (desk format.Address) {
	switch {
	case n.Kind == KindFill || n.Kind == KindRelease:
		return n.Payee
	case n.Kind == KindReturn && n.Trade != nil && n.Returns != nil:
		return n.Returns.Partition
	}
	return desk
}

func hasTrades(e *Event) bool {
	return slices.ContainsFunc(e.Received, func(n Incoming) bool { return n.Trade != nil })
}

func (e *Event) codeTrades(c *codec.Coder) {
	for i := range e.Received {
		codec.Option(c, &e.Received[i].Trade)
	}
}

// Maker returns whose offer an output of KindTake buys from. It is zero for any other.
func (out *Outgoing) Maker() format.Address {
	if take, is := DealIn(out).(*slip.Take); is {
		return take.Maker
	}
	return format.Address{}
}
