package trading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// dealAsDesk pays a deal as a batch, with one payment to each teller. Each has the terms as its memo, so the id's digest covers them.
func dealAsDesk(ctx context.Context, w *partition.Writer, id string, t *trader, terms slip.Deal) api.Result {
	if keyed.NamesSource(id) {
		return api.KeyReused(id)
	}
	var unclaimed error
	if w.Account() == nil { // or the writer might take the key for a wallet's
		unclaimed = w.Claim(ctx)
	}
	if unclaimed != nil && !partition.IsDenied(unclaimed) {
		return notBegun(unclaimed)
	}
	o, kind := terms.Order(), api.KindOffer
	var shares []money.Share
	if offer, is := terms.(*slip.Offer); is {
		shares = money.Shares(t.tellers, offer)
	} else if teller, err := tellerFor(ctx, w, t, o.Payee); err != nil {
		return notBegun(err)
	} else {
		kind, shares = api.KindTake, []money.Share{{Teller: teller, Amount: o.Amount}}
	}
	id = cmp.Or(id, remote.NewPayID())
	memo, batch := codec.Encode(&slip.Any{Slip: terms}), make([]api.Outgoing, len(shares))
	for i, share := range shares {
		batch[i] = api.Outgoing{ID: id, Kind: kind, Payment: api.Payment{To: share.Teller, Asset: o.Asset, Amount: share.Amount, Memo: memo}}
	}
	if unclaimed != nil {
		return w.SettleAfterLeaving(ctx, batch, notBegun(unclaimed))
	}
	if kind == api.KindOffer {
		if err := checkShelf(ctx, w, t, id); err != nil {
			return api.DoubtError(format.NoteID{}, err)
		}
	}
	results := make(chan api.Result, 1)
	w.Submit(batch, func(r api.Result) { results <- r })
	select {
	case result := <-results:
		result = w.SettleAfterLeaving(ctx, batch, result)
		if kind == api.KindOffer {
			return awaitShares(ctx, w, id, result)
		}
		return result
	case <-ctx.Done():
		return api.DoubtError(format.NoteID{}, context.Cause(ctx))
	}
}

func refOfOffer(w *partition.Writer, id string, link *offerlink.Link) slip.Ref {
	if link != nil {
		return link.Ref
	}
	return remote.DeriveRef(w.Client.Net, w.Refs(), id, 0)
}

// ownOffer returns a desk's record of an offer, as that was made.
func ownOffer(w *partition.Writer, ref slip.Ref) (o money.Standing, found bool) {
	record, err := w.Book.Register.Get(money.OfferKey(w.Key.Address(), ref))
	return o, err == nil && codec.Decode(record, &o) == nil
}

// releasesSought bounds how much of a backlog a list of offers reads.
const releasesSought = 10_000

// ownOffers needs only the key, and fences nobody. It leaves out those whose releases wait in the mailbox.
func ownOffers(ctx context.Context, w *partition.Writer, t *trader) ([]slip.Offer, error) {
	if err := w.CheckCurrent(ctx); err != nil {
		return nil, err
	}
	waiting := releasesSought
	if w.IsFollowing() {
		waiting = 0
	}
	books, err := booksAfter(ctx, w, t, waiting)
	if err != nil {
		return nil, err
	}
	return books.OpenOffers(), books.Err()
}

// Reprice changes some of a desk's offers in one transition, and returns those of them that have ended.
func Reprice(ctx context.Context, w *partition.Writer, quotes ...api.Quote) (ended []string, _ error) {
	changes, err := requotes(ctx, w, quotes)
	if err != nil {
		return nil, notBegun(err).Err
	}
	isQueued := func(q api.Quote) bool { return w.Core.IsOpen(q.Offer) }
	if err := w.Await(ctx, func() bool { return !slices.ContainsFunc(quotes, isQueued) }); err != nil {
		return nil, notBegun(err).Err // an offer that is still being made has not ended
	}
	var open []slip.Offer
	var prolonged []prolongation
	err = saveLists(ctx, w, func(d *booking.Draft) money.Verdict {
		for i, q := range quotes {
			if q.Life > 0 {
				changes[i].Until = d.Facts.Now + slip.Time(q.Life.Milliseconds())
			}
		}
		open = d.OpenOffers()
		prolonged = prolongations(d.Draft, w.Key.Address(), open, changes)
		return d.Requote(changes...)
	})
	if err != nil && !errors.Is(err, ErrNoOffer) {
		return nil, err
	}
	if err == nil {
		lapsed, err := endLapsed(ctx, w, prolonged)
		if err != nil { // whatever it is, it does not refuse the new prices
			return nil, fmt.Errorf("%w: the new prices are sent, but an offer's old expiry has passed meanwhile: %s",
				api.ErrInDoubt, err.Error())
		}
		open = slices.DeleteFunc(open, func(o slip.Offer) bool { return slices.Contains(lapsed, o.Ref) })
	}
	for i, q := range quotes {
		if !slices.ContainsFunc(open, func(o slip.Offer) bool { return o.Ref == changes[i].Offer }) {
			ended = append(ended, q.Offer)
		}
	}
	if err == nil && len(ended) == len(quotes) {
		err = fmt.Errorf("%w: %w", api.ErrRefused, ErrNoOffer)
	}
	return ended, err
}

func requotes(ctx context.Context, w *partition.Writer, quotes []api.Quote) (changes []money.Requote, _ error) {
	if len(quotes) == 0 || len(quotes) > slip.MaxDeskOffers {
		return nil, api.Invalid(fmt.Errorf("give 1 to %d quotes", slip.MaxDeskOffers))
	}
	for _, q := range quotes {
		link, err := ownLink(w, q.Offer)
		if err := errors.Join(err, q.Check()); err != nil {
			return nil, err
		}
		changes = append(changes, money.Requote{Offer: refOfOffer(w, q.Offer, link), Want: q.Want})
	}
	t, err := traderIn(ctx, w, format.Hash{}, "")
	if err == nil && t.account == nil {
		err = api.Invalid(errors.New("only a desk can reprice: cancel the offer, and make another"))
	}
	return changes, err
}

// cancelAsDesk returns all that has come back of an offer, so a repeat has the same answer.
func cancelAsDesk(ctx context.Context, w *partition.Writer, t *trader, ref slip.Ref) (done Cancelled) {
	_, err := commitLists(ctx, w, func(d *booking.Draft) money.Verdict {
		return d.Requote(money.Requote{Offer: ref, Cancel: true})
	})
	if errors.Is(err, ErrNoOffer) {
		err = unlessEnded(ctx, w, ref, err)
	}
	if errors.Is(err, ErrNoOffer) { // a hand-over or a new key forgets offers before their tellers know
		err = cmp.Or(saveLists(ctx, w, (*booking.Draft).Relist), err)
	}
	var ending *money.Ending
	if err == nil {
		ending, err = awaitEnding(ctx, w, t, ref)
		if err != nil {
			err = fmt.Errorf("%w: the cancel is sent, and some tellers have yet to answer: %w", api.ErrInDoubt, err)
		}
	}
	done.Ref, done.Err = ref, err
	switch {
	case err == nil:
		done.Outcome, done.Asset, done.Released = api.Saved, ending.Asset, ending.Amount
	case errors.Is(err, api.ErrRefused):
		done.Outcome = api.Refused
	}
	return done
}

// unlessEnded returns the refusal of an offer that is not open, or nil if the desk has accounted for it.
func unlessEnded(ctx context.Context, w *partition.Writer, ref slip.Ref, refusal error) error {
	var record []byte
	key := money.EndingKey(ref)
	err := w.Reader.LookUp(ctx, layout.RecordPrefix+key)
	if err == nil && !w.InLoop(func() { record, err = w.Recorded(key) }) {
		err = link.ErrClosed
	}
	var ending money.Ending
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", api.ErrInDoubt, err)
	case codec.Decode(record, &ending) != nil || ending.OfTake:
		return refusal
	}
	return nil
}

// HasOffers reports whether any of a desk's money is in offers.
func HasOffers(w *partition.Writer) (bool, error) {
	record, err := w.Book.Register.Get(money.MakerKey(slip.WalletOf(w.Key.Address())))
	return record != nil, err
}
