package trading

import (
	"cmp"
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/stack"
)

// NewOfferID draws an idempotency key under which this key can make o, and nothing else.
func NewOfferID(w *partition.Writer, o api.Offer) string {
	return newDealID(w, cmp.Or(o.Treasury, w.TreasuryFor(&api.Payment{Amount: 1})), api.OfferTerms(&o))
}

// NewTakeID is the same for a take.
func NewTakeID(w *partition.Writer, t api.Take) string {
	if t.Offer == nil {
		return remote.NewPayID() // which Take will refuse
	}
	return newDealID(w, t.Offer.Treasury, api.TakeTerms(&t))
}

func newDealID(w *partition.Writer, treasury format.Hash, terms slip.Deal) string {
	c := w.Client
	if !w.MayOrder() || w.Wallet.IsDesk() {
		return remote.NewPayID()
	}
	return keyed.NewSource(treasury, c.Now()).ID(c.Net, w.Key, api.DealFingerprint(c.Net, treasury, terms))
}

// dealAsWallet orders a deal, and binds its id as a payment's.
func dealAsWallet(ctx context.Context, w *partition.Writer, id string, treasury format.Hash, terms slip.Deal) api.Result {
	asked, results := time.Now(), make(chan api.Result, 1)
	err := context.Cause(ctx)
	if err == nil {
		err = w.StartOrder(func(ctx context.Context) {
			results <- orderDeal(ctx, w, id, treasury, terms, asked)
			w.ClearIfDue(ctx)
		})
	}
	if err != nil {
		return notBegun(err)
	}
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return api.DoubtError(format.NoteID{}, context.Cause(ctx))
	}
}

func orderDeal(ctx context.Context, w *partition.Writer, id string, treasury format.Hash, terms slip.Deal, asked time.Time) api.Result {
	c, o := w.Client, terms.Order()
	if keyed.IsVoid(id) {
		return remote.RefusedVoid()
	} else if remote.IsSendID(id) {
		return api.RefusalError(format.NoteID{}, remote.UsedOtherwise(id, false))
	}
	pays := api.Payment{To: o.Payee, Asset: o.Asset, Amount: o.Amount, From: api.AccountIn(treasury)}
	source, err := w.SourceOf(ctx, id, &pays, api.DealFingerprint(c.Net, treasury, terms), asked)
	switch {
	case errors.Is(err, api.ErrInvalid), errors.Is(err, api.ErrKeyReused):
		return notBegun(err)
	case err != nil:
		return partition.NotOrdered(id, err)
	case source.Treasury != treasury: // the key's own balance has used it
		return api.KeyReused(id)
	}
	if _, isOffer := terms.(*slip.Offer); isOffer { // whose teller goes by the date of its note
		if err := c.AwaitTime(ctx); err != nil {
			return partition.NotOrdered(id, err)
		}
	}
	stack.Reserve()
	try := func() slip.Slip { return api.DealAt(terms, source.Ref, slip.At(c.Now())) }
	deal := api.DealAt(terms, source.Ref, 0)
	result, left := w.AskVerdict(ctx, source, try, func(a *slip.Advice) bool { return a.Decides(deal) })
	if !left {
		return partition.NotOrdered(id, result.Err)
	}
	if result.Advice != nil {
		w.StorePurse()
	}
	if errors.Is(result.Err, slip.Expired) { // whose words for a payment name another life
		result.Err = api.RefusalError(format.NoteID{}, slip.Expired).Err
	}
	return result
}
