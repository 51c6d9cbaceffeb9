package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/trading"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip"
)

type (
	// An Offer gives an Amount of one Asset for Want of the asset For, or any part of that at the same price.
	Offer = api.Offer
	// A Take pays an Amount of the asset that an offer wants.
	Take = api.Take
	// A Quote changes one of a desk's offers.
	Quote = api.Quote
	// An OfferLink names an offer, with its terms as they were. Its String is the link, and Buys says what an amount gets.
	OfferLink = offerlink.Link
	// A Price is so much of an offer's asset for so much of the other.
	Price = slip.Price
	// A Trade is the other party's side of a fill. Unless something was traded, it has no Asset and no Amount.
	Trade = slip.Trade
	// Offered is what became of an offer's making.
	Offered = trading.Offered
	// Traded is what became of a take. Saved means that both legs are paid, and Refused that neither is.
	Traded = trading.Traded
	// Cancelled is what has come back of an offer.
	Cancelled = trading.Cancelled
)

// Limits of trades.
const (
	MaxWalletOffers = slip.MaxWalletOffers // that are open at once
	MaxDeskOffers   = slip.MaxDeskOffers   // likewise, counting those whose money has yet to come back
	MaxOfferLife    = api.MaxOfferLife
	TakeLife        = api.TakeLife // how long after a try a teller still fills a take
)

// Why a take or an offer is refused, besides the errors of a payment.
var (
	ErrNoOffer     error = slip.NoSuchOffer // it is unknown, sold out or released
	ErrCancelled   error = slip.Cancelled
	ErrOfferOver   error = slip.OfferExpired
	ErrOtherAssets error = slip.OtherAssets
	ErrOtherTaker  error = slip.OtherTaker
	ErrBelowLeast  error = slip.BelowLeast
	ErrOverOffer   error = slip.OverOffer
	ErrOnlyWhole   error = slip.OnlyWhole
	ErrManyOffers  error = slip.ManyOffers
)

// ParseOfferLink reads the link of an offer. It has no signature, so only a take shows whether the offer is there.
func ParseOfferLink(text string) (*OfferLink, error) {
	link, err := offerlink.Parse(text)
	if err != nil {
		return nil, api.Invalid(err)
	}
	return link, nil
}

// Offer reserves an amount at the tellers, which sell it while this key is offline. The id makes it once, as Pay's pays once.
// A wallet's offer lies at its home, and only desks can take it. A desk's is split evenly over the tellers, unless it names its taker.
// It is Saved once every teller's mailbox has its share.
// Each fill of a desk's offer comes as a note of KindFill, and its rest as one of KindRelease from each teller. A wallet gets advices.
func (w *Writer) Offer(ctx context.Context, id string, o Offer) (Offered, error) {
	return trading.Offer(ctx, w.writer, id, o)
}

// Take buys from an offer. Both legs are paid, or neither. The id trades once, and a refused take needs a new one. If it is in doubt, repeat it.
// A desk waits for its teller's note, so unless Follow is running, Take receives.
func (w *Writer) Take(ctx context.Context, id string, t Take) (Traded, error) {
	return trading.Take(ctx, w.writer, id, t)
}

// Reprice changes some of a desk's offers in one transition, and returns once no later take can get the old prices.
// It passes over the offers that have ended, and returns their names. If that is all of them, it is ErrRefused and ErrNoOffer. A repeat does no harm.
func (w *Writer) Reprice(ctx context.Context, quotes ...Quote) (ended []string, _ error) {
	return trading.Reprice(ctx, w.writer, quotes...)
}

// Cancel ends one of this key's offers, which it names by its id or its link. Saved means that nothing more of it can be taken. A repeat does no harm.
// After any outcome, no offer is ever made under that id. A wallet learns what this call has released.
// A desk waits until every teller has accounted for its share, and learns all that was released. Unless Follow is running, it receives meanwhile.
func (w *Writer) Cancel(ctx context.Context, offer string) (Cancelled, error) {
	return trading.Cancel(ctx, w.writer, offer)
}

// Offers asks a teller for those of a maker's offers which this key may take. Each Amount is the most that one take can get. A zero treasury is the default.
// For the key's own address it returns those that it has open. A desk reads them from its chain, and each Amount is then what it has not seen sold.
func (w *Writer) Offers(ctx context.Context, treasury Hash, maker Address) ([]*OfferLink, error) {
	return trading.Offers(ctx, w.writer, treasury, maker)
}

// NewOfferID draws an idempotency key under which this key can make o, and nothing else. As with NewID, that saves a wallet a write.
func (w *Writer) NewOfferID(o Offer) string { return trading.NewOfferID(w.writer, o) }

// NewTakeID is the same for a take.
func (w *Writer) NewTakeID(t Take) string { return trading.NewTakeID(w.writer, t) }

// LegsOf returns a note's Movement as the chain records it. The verdict on a take that was filled has a second, for what the wallet got.
func LegsOf(m Movement) []Movement { return api.AppendLegs(nil, m) }
