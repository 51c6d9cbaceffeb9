package trading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// The calls of trades. A wallet's part is in wallet.go, a desk's in desk.go, and cancels are in cancel.go.

// ErrNoOffer reports an offer that is unknown, or has ended.
var ErrNoOffer error = slip.NoSuchOffer

// Offered is what became of an offer's making.
type Offered struct {
	api.Result
	Link    *offerlink.Link // nil unless it is Saved
	Tellers int             // over which it is split
}

// Traded is what became of a take. Saved means that both legs are paid, and Refused that neither is.
type Traded struct {
	api.Result
	Paid, Got uint64 // Paid is what Got cost, which may be less than the take's amount
	ID        string // that both parties' statements have; "" unless it is Saved
}

// Cancelled is what has come back of an offer.
type Cancelled struct {
	api.Result
	Asset    string
	Released uint64
}

// A trader is a key's role in a treasury.
type trader struct {
	treasury format.Hash
	tellers  []format.Address
	account  *format.Account // nil for a wallet
}

// traderIn finds the key's role. A zero treasury is the default one. An id that names its source is a wallet's, so that needs no read.
func traderIn(ctx context.Context, w *partition.Writer, treasury format.Hash, id string) (t trader, err error) {
	c := w.Client
	if w.IsOpaque() {
		return t, api.Invalid(errors.New("an opaque writer cannot trade"))
	}
	if w.MayOrder() && !keyed.NamesSource(id) {
		err = w.ReadChainSince(ctx, time.Now())
	}
	t.account = w.Account()
	if t.account == nil && err == nil && (!w.MayOrder() || w.Wallet.IsDesk()) {
		t.account, err = c.AccountIfAny(ctx, w.Key)
	}
	switch {
	case err != nil:
		return t, err
	case t.account != nil:
		t.treasury, t.tellers = api.AccountID(c.Net, t.account), t.account.Tellers.Addresses
	case treasury == format.Hash{}:
		t.treasury = w.TreasuryFor(&api.Payment{Amount: 1})
		t.tellers = c.Net.Tellers[t.treasury]
	case wallets.IsUnlisted(c, treasury):
		return t, wallets.ErrUnlisted(treasury)
	default:
		t.treasury, t.tellers = treasury, c.Net.Tellers[treasury]
	}
	switch {
	case len(t.tellers) == 0:
		return t, api.Invalid(errors.New("trades are made at tellers, and this key has no treasury with any"))
	case t.account.IsTeller(w.Key.Wallet()):
		return t, api.Invalid(errors.New("a teller does not trade"))
	case treasury != format.Hash{} && treasury != t.treasury:
		return t, api.Invalid(fmt.Errorf("a desk trades only in its own treasury, and not in %v", treasury))
	}
	return t, nil
}

// tellerFor returns where this key finds a maker's offers. A desk asks whether a maker that it does not know has just joined.
func tellerFor(ctx context.Context, w *partition.Writer, t *trader, maker format.Address) (_ format.Address, err error) {
	account := t.account
	if account != nil && account.Index(maker) < 0 {
		account, err = w.RefreshAccount(ctx, account)
	}
	return money.PlaceOf(t.tellers, maker, w.Key.Wallet(), account == nil || account.Index(maker) >= 0), err
}

// notBegun is the result of a call that has sent nothing. An earlier one with its id may have.
func notBegun(err error) api.Result {
	if errors.Is(err, api.ErrInvalid) || errors.Is(err, api.ErrKeyReused) {
		return api.RefusalError(format.NoteID{}, err)
	}
	return api.DoubtError(format.NoteID{}, remote.IDUnchecked(err))
}

// deal makes an offer or a take, as far as a wallet's verdict or a desk's commit.
func deal(ctx context.Context, w *partition.Writer, id string, t *trader, terms slip.Deal) api.Result {
	switch other := terms.Order().Payee; {
	case other == w.Key.Wallet():
		return notBegun(api.Invalid(errors.New("a key cannot trade with itself")))
	case t.account != nil:
		return dealAsDesk(ctx, w, id, t, terms)
	}
	return dealAsWallet(ctx, w, id, t.treasury, terms)
}

// Offer reserves an amount at the tellers, which sell it while this key is offline.
func Offer(ctx context.Context, w *partition.Writer, id string, o api.Offer) (Offered, error) {
	var t trader
	err := errors.Join(o.Check(), api.CheckID(id))
	if err == nil {
		t, err = traderIn(ctx, w, o.Treasury, id)
	}
	if err == nil && t.account != nil && o.Whole && o.Taker == (format.Address{}) {
		err = api.Invalid(errors.New("a desk's offer is split over the tellers, so it can be whole only if it names its taker"))
	}
	if err != nil {
		r := notBegun(err)
		return Offered{Result: r}, r.Err
	}
	terms := api.OfferTerms(&o)
	made := Offered{Result: deal(ctx, w, id, &t, terms)}
	if made.Outcome != api.Saved {
		return made, made.Err
	}
	sent := slip.At(w.Client.Now())
	if made.Advice != nil && made.Advice.First > 0 {
		sent = made.Advice.First
	}
	made.Link, made.Tellers = &offerlink.Link{Treasury: t.treasury, Maker: w.Key.Wallet(),
		Offer: *api.DealAt(terms, made.Ref, sent).(*slip.Offer)}, 1
	if t.account != nil {
		shares := money.Shares(t.tellers, terms)
		made.Link.Until = slip.At(made.NoteID.Time()) + terms.Until // within a moment of the first expiry
		if until, known := expiryOf(ctx, w, &t, made.Ref); known {
			made.Link.Until = until
		}
		made.Link.Amount, made.Tellers = shares[0].Amount, len(shares)
	}
	return made, nil
}

// Take buys from an offer. Both legs are paid, or neither.
func Take(ctx context.Context, w *partition.Writer, id string, take api.Take) (Traded, error) {
	var t trader
	err := errors.Join(take.Check(), api.CheckID(id))
	if err == nil {
		t, err = traderIn(ctx, w, take.Offer.Treasury, id)
	}
	if err != nil {
		r := notBegun(err)
		return Traded{Result: r}, r.Err
	}
	traded := Traded{Result: deal(ctx, w, id, &t, api.TakeTerms(&take))}
	switch {
	case traded.Outcome != api.Saved:
	case t.account != nil:
		awaitTake(ctx, w, &t, &traded)
	default:
		traded.Paid, traded.Got = traded.Advice.Amount.Lo, traded.Advice.Trade.Amount
	}
	if traded.Outcome == api.Saved {
		traded.Paid = cmp.Or(traded.Paid, take.Amount)
		traded.ID = slip.TradeID(w.Key.Wallet(), traded.Ref)
	}
	return traded, traded.Err
}

// Cancel ends one of this key's offers, which it names by its id or its link.
func Cancel(ctx context.Context, w *partition.Writer, offer string) (Cancelled, error) {
	var treasury format.Hash
	link, err := ownLink(w, offer)
	if link != nil {
		treasury = link.Treasury
	}
	var t trader
	if err == nil {
		t, err = traderIn(ctx, w, treasury, offer)
	}
	var done Cancelled
	switch {
	case err != nil:
		done.Result = notBegun(err)
	case t.account != nil:
		done = cancelAsMember(ctx, w, &t, offer, link)
		if partition.IsDenied(done.Err) {
			done = cancelAfterLeaving(ctx, w, offer, link, done)
		}
	default:
		done = cancelAsWallet(ctx, w, &t, offer, link)
	}
	return done, done.Err
}

// ownLink returns the link that names one of this key's offers, or nil if that is named by its id.
func ownLink(w *partition.Writer, offer string) (link *offerlink.Link, err error) {
	if offerlink.Is(offer) {
		link, err = offerlink.Parse(offer)
	}
	switch {
	case err != nil:
		return nil, api.Invalid(err)
	case offer == "":
		return nil, api.Invalid(errors.New("name the offer by its id, or by its link"))
	case link == nil:
		return nil, api.CheckID(offer)
	case link.Maker != w.Key.Wallet():
		return nil, api.Invalid(fmt.Errorf("the offer is %v's, and only its maker can change it", link.Maker))
	}
	return link, nil
}

// Offers returns those of a maker's offers which this key may take, or for its own address those that it has open.
func Offers(ctx context.Context, w *partition.Writer, treasury format.Hash, maker format.Address) (links []*offerlink.Link, _ error) {
	self := w.Key.Wallet()
	t, err := traderIn(ctx, w, treasury, "")
	if err != nil {
		return nil, err
	}
	var offers []slip.Offer
	if t.account != nil && maker == self {
		offers, err = ownOffers(ctx, w, &t)
	} else {
		offers, err = look(ctx, w, &t, maker)
	}
	for _, o := range offers {
		links = append(links, &offerlink.Link{Treasury: t.treasury, Maker: maker, Offer: o})
	}
	return links, err
}

func look(ctx context.Context, w *partition.Writer, t *trader, maker format.Address) ([]slip.Offer, error) {
	teller, err := tellerFor(ctx, w, t, maker)
	if err != nil {
		return nil, err
	}
	return lookAt(ctx, w, t.treasury, teller, maker)
}

func lookAt(
	ctx context.Context, w *partition.Writer, treasury format.Hash, teller, maker format.Address,
) ([]slip.Offer, error) {
	look := &slip.Look{Ref: keyed.NewSource(treasury, w.Client.Now()).Ref, Maker: maker}
	return askForOffers(ctx, w, teller, api.KindLook, look.Ref, look)
}

// askForOffers sends a look or a cancel, and returns what its answer lists.
func askForOffers(ctx context.Context, w *partition.Writer, teller format.Address, kind api.Kind, ref slip.Ref, asks slip.Slip) ([]slip.Offer, error) {
	reply := w.Wallet.Ask(ctx, &wallets.Request{
		Key: w.Key, Teller: teller, Kind: kind, Ref: ref,
		Slip: func() slip.Slip { return asks }, IsDone: func(n *api.Incoming) bool { return n.Kind == api.KindOffers },
	})
	if reply.Answer == nil {
		return nil, reply.Err
	}
	offers := api.BookingOf(reply.Answer).Opened.Slip.(*slip.Offers).Offers
	if w.MayOrder() && !w.Wallet.IsDesk() { // or one that only looks would fill its mailbox
		w.Wallet.With(func(p *wallets.Purse) { p.See(reply.Answer) })
		w.ClearIfDue(ctx)
	}
	return offers, nil
}
