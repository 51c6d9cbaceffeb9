package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

var errListUnsent = fmt.Errorf("%w: a teller's mailbox is full, so it has yet to get the new list", link.ErrBusy)

// dealAsDesk pays a deal as a batch, with one payment to each teller. Each has the terms as its memo, so the id's digest covers them.
func (w *Writer) dealAsDesk(ctx context.Context, id string, t *trader, terms slip.Deal) api.Result {
	if keyed.NamesSource(id) {
		return api.KeyReused(id)
	}
	if w.account.Load() == nil { // or the writer might take the key for a wallet's
		if err := w.Claim(ctx); err != nil {
			return notBegun(err)
		}
	}
	o, kind := terms.Order(), api.KindOffer
	var shares []money.Share
	if offer, is := terms.(*slip.Offer); is {
		shares = money.Shares(t.tellers, offer)
	} else if teller, err := w.tellerFor(ctx, t, o.Payee); err != nil {
		return notBegun(err)
	} else {
		kind, shares = api.KindTake, []money.Share{{Teller: teller, Amount: o.Amount}}
	}
	id = cmp.Or(id, remote.NewPayID())
	memo, batch := codec.Encode(&slip.Any{Slip: terms}), make([]api.Outgoing, len(shares))
	for i, share := range shares {
		batch[i] = api.Outgoing{ID: id, Kind: kind, Payment: api.Payment{To: share.Teller, Asset: o.Asset, Amount: share.Amount, Memo: memo}}
	}
	results := make(chan api.Result, 1)
	w.submit(batch, func(r api.Result) { results <- r })
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return api.DoubtError(format.NoteID{}, context.Cause(ctx))
	}
}

// awaitTake completes the result of a take that has committed.
func (w *Writer) awaitTake(ctx context.Context, t *Traded) {
	ending, err := w.awaitEnding(ctx, t.Ref, func(context.Context) error { return nil })
	switch {
	case err != nil:
		t.Outcome, t.Err = api.InDoubt, fmt.Errorf("%w: the take is sent, and its answer has yet to come: %w", api.ErrInDoubt, err)
	case ending.Reason == slip.Filled:
		t.Got = ending.Amount
	default:
		t.Outcome, t.Err = api.Refused, api.RefusalError(t.NoteID, ending.Reason).Err
	}
}

// awaitEnding waits until the tellers have accounted for all of a deal's money. Unless the desk follows its mailbox, it receives.
func (w *Writer) awaitEnding(ctx context.Context, ref slip.Ref, meanwhile func(context.Context) error) (ending money.Ending, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, w.Client.Pool.Timeout, fmt.Errorf("%w: %w", link.ErrTimeout, api.ErrTellerSilent))
	defer cancel()
	key := money.EndingKey(ref)
	err := w.lookUp(ctx, layout.RecordPrefix+key)
	for err == nil {
		var record []byte
		_, advanced := w.Book.Head()
		record, err = w.Book.Register.Get(key)
		if record != nil {
			return ending, codec.Decode(record, &ending)
		}
		if err == nil && !w.turns.following.Load() {
			err = w.Receive(ctx)
		}
		select {
		case <-advanced:
		case <-time.After(errandEvery):
		}
		err = cmp.Or(context.Cause(ctx), err, w.Err())
		if err == nil {
			err = meanwhile(ctx)
		}
	}
	return ending, err
}

func (w *Writer) refOfOffer(id string, link *offerlink.Link) slip.Ref {
	if link != nil {
		return link.Ref
	}
	return remote.DeriveRef(w.Client.Net, w.refs(), id, 0)
}

// ownOffer returns a desk's record of an offer, as that was made.
func (w *Writer) ownOffer(ref slip.Ref) (o money.Standing, found bool) {
	record, err := w.Book.Register.Get(money.OfferKey(w.Key.Address(), ref))
	return o, err == nil && codec.Decode(record, &o) == nil
}

// ownOffers needs only the key, and fences nobody.
func (w *Writer) ownOffers(ctx context.Context) ([]slip.Offer, error) {
	if err := w.CheckCurrent(ctx); err != nil {
		return nil, err
	}
	books := money.NewDraft(&money.Facts{Self: w.Key.Address(), Recovered: remote.WasRecovered(w.Key), Now: slip.At(w.Client.Now())}, w.Book.Register, nil)
	return books.OpenOffers(), books.Err()
}

// commitLists commits a step that sends lists. The error is ErrRefused or ErrInDoubt.
func (w *Writer) commitLists(ctx context.Context, rule func(*booking.Draft) money.Verdict) error {
	switch verdict, err := w.CommitStep(ctx, rule); {
	case errors.Is(err, api.ErrInDoubt):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	case verdict.Outcome == money.Refused:
		return fmt.Errorf("%w: %w", api.ErrRefused, verdict.Reason)
	case verdict.Reason != slip.None:
		return fmt.Errorf("%w: %w", api.ErrInDoubt, errListUnsent)
	}
	return nil
}

// Reprice changes some of a desk's offers in one transition, and returns those of them that have ended.
func (w *Writer) Reprice(ctx context.Context, quotes ...api.Quote) (ended []string, _ error) {
	changes, err := w.requotes(ctx, quotes)
	if err != nil {
		return nil, notBegun(err).Err
	}
	var open []slip.Offer
	err = w.commitLists(ctx, func(d *booking.Draft) money.Verdict {
		for i, q := range quotes {
			if q.Life > 0 {
				changes[i].Until = d.Facts.Now + slip.Time(q.Life.Milliseconds())
			}
		}
		open = d.OpenOffers()
		return d.Requote(changes...)
	})
	if err != nil && !errors.Is(err, ErrNoOffer) {
		return nil, err
	}
	for i, q := range quotes {
		if !slices.ContainsFunc(open, func(o slip.Offer) bool { return o.Ref == changes[i].Offer }) {
			ended = append(ended, q.Offer)
		}
	}
	return ended, err
}

func (w *Writer) requotes(ctx context.Context, quotes []api.Quote) (changes []money.Requote, _ error) {
	if len(quotes) == 0 || len(quotes) > slip.MaxDeskOffers {
		return nil, api.Invalid(fmt.Errorf("give 1 to %d quotes", slip.MaxDeskOffers))
	}
	for _, q := range quotes {
		link, err := w.ownLink(q.Offer)
		if err := errors.Join(err, q.Check()); err != nil {
			return nil, err
		}
		changes = append(changes, money.Requote{Offer: w.refOfOffer(q.Offer, link), Want: q.Want})
	}
	t, err := w.traderIn(ctx, format.Hash{}, "")
	if err == nil && t.account == nil {
		err = api.Invalid(errors.New("only a desk can reprice: cancel the offer, and make another"))
	}
	return changes, err
}

// cancelAsDesk returns all that has come back of an offer, so a repeat has the same answer.
func (w *Writer) cancelAsDesk(ctx context.Context, ref slip.Ref) (done Cancelled) {
	cancel := func(ctx context.Context) error {
		return w.commitLists(ctx, func(d *booking.Draft) money.Verdict { return d.Requote(money.Requote{Offer: ref, Cancel: true}) })
	}
	err := cancel(ctx)
	if errors.Is(err, ErrNoOffer) {
		err = w.unlessEnded(ctx, ref, err)
	}
	var ending money.Ending
	if unsent := errors.Is(err, errListUnsent); err == nil || unsent {
		ending, err = w.awaitEnding(ctx, ref, func(ctx context.Context) error {
			if unsent && pause.For(ctx, time.Second) {
				unsent = errors.Is(cancel(ctx), api.ErrInDoubt)
			}
			return nil
		})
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
func (w *Writer) unlessEnded(ctx context.Context, ref slip.Ref, refusal error) error {
	var record []byte
	key := money.EndingKey(ref)
	err := w.lookUp(ctx, layout.RecordPrefix+key)
	if err == nil && !w.InLoop(func() { record, err = w.recorded(key) }) {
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

// hasOffers reports whether any of a desk's money is in offers.
func (w *Writer) hasOffers() (bool, error) {
	record, err := w.Book.Register.Get(money.MakerKey(slip.WalletOf(w.Key.Address())))
	return record != nil, err
}

// withdrawOffers ends all of a desk's offers, and does not wait for their money.
func (w *Writer) withdrawOffers(ctx context.Context) error {
	if some, err := w.hasOffers(); err != nil || !some {
		return err
	}
	return w.commitLists(ctx, func(d *booking.Draft) money.Verdict { return d.Withdraw() })
}

// draftDisowning begins each draft, and ends it. Only one that consumes notes gets the lists, since low disks refuse any other with outputs.
func (w *Writer) draftDisowning(d *booking.Draft) {
	if d.Facts.Recovered && !d.Opaque && !w.reconciling && !w.Leaving.final {
		d.Disown(len(d.Event.Received) > 0)
	}
}

// DisownOffers has a desk's new key commit a transition, which ends the earlier keys' offers. If the operators have no room for
// its lists, a later writer sends them. If the desk must be reconciled first, the offers have ended already.
func DisownOffers(ctx context.Context, c *remote.Conn, key format.Key) error {
	account, err := c.AccountIfAny(ctx, key)
	if err != nil || account == nil || len(account.Tellers.Addresses) == 0 || account.IsTeller(key.Address()) || account.HasLeft(key.Address()) {
		return err
	}
	paysNobody := WriterOptions{ChoosePolicy: func(*ledger.Policy) *ledger.Policy { return nil }} // so it need not record whom the desk listed
	err = withScratchWriterOf(ctx, c, key, paysNobody, func(w *Writer) error {
		if err := w.Claim(ctx); err != nil || w.isFinal() {
			return err
		}
		return w.commitEdit(ctx, func(d *booking.Draft) { d.Disown(true) })
	})
	if errors.Is(err, api.ErrUnreconciled) {
		return nil
	}
	return err
}
