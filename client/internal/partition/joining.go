package partition

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ErrUsedAsWallet stops a writer whose key cannot join its account. It is also ErrInvalid.
var ErrUsedAsWallet = errors.New("this key has paid as a wallet, or has opened an account in another treasury, so it cannot join: use a new key")

// ownAccount is what a desk knows of the account that its key has at a teller. Any goroutine may use it.
type ownAccount struct {
	paidAsWallet atomic.Bool // it may have money there
	opened       atomic.Bool // its key opened that before it joined
}

// checkMayJoin keeps a key from joining if a desk would pay its ids again, or could not reach its money. An order leaves
// the chain empty, so the mailbox has all the advices. A desk empties an account in its own treasury. It runs outside the loop.
func (w *Writer) checkMayJoin(ctx context.Context, account *format.Account) error {
	self, id, tellers := w.Key.Address(), account.ID(w.Client.Net), map[format.Hash][]format.Address{}
	maps.Copy(tellers, api.TrustedTellers(w.Client.Net))
	if len(account.Tellers.Addresses) > 0 {
		tellers[id] = account.Tellers.Addresses
	}
	if account.IsTeller(self) || len(tellers) == 0 {
		return nil
	}
	facts, opener, used := money.Facts{Self: self, Trusted: tellers}, api.LazyOpener(w.Client.Net, w.Key), false
	_, err := wallets.Skim(ctx, w.Client, w.Key, math.MaxInt, func(page *wire.Page) {
		for _, note := range api.OpenAll(opener, wallets.NotesOf(page, func(n *format.Note) bool { return n.Stamp != nil && facts.Counts(n.Stamp) })) {
			if a, is := api.BookingOf(&note).Opened.Slip.(*slip.Advice); is && a.Open {
				used = used || a.Event == slip.Paid || a.Event == slip.Refused || note.Stamp.Account != id
				w.ownAccount.opened.Store(true)
			}
		}
	})
	if used {
		return api.Invalid(ErrUsedAsWallet)
	}
	return err
}

// emptyOwnAccount has a desk's teller pay it what it was paid as a wallet, if there may be any. After a failure the next call tries again.
// It runs outside the loop.
func (w *Writer) emptyOwnAccount(ctx context.Context) {
	c, self, due := w.Client, w.Key.Address(), &w.ownAccount.paidAsWallet
	if !due.Load() {
		return
	}
	treasury := api.AccountID(c.Net, w.Account())
	if treasury == (format.Hash{}) || len(w.Account().Tellers.Addresses) == 0 || !due.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.Pool.Timeout/4)
	defer cancel()
	if remote.WasRecovered(w.Key) || !slices.Contains(c.Treasuries(), treasury) { // so it can give no order
		if w.RecallAsDesk(ctx, self, slip.Ref{}) != nil {
			due.Store(true)
		}
		return
	}
	inquiry := &slip.Inquiry{Ref: keyed.NewSource(treasury, c.Now()).Ref}
	stated := wallets.Ask(ctx, c, &wallets.Request{
		Key: w.Key, Teller: c.HomeOf(treasury, self), Kind: api.KindInquiry, Ref: inquiry.Ref,
		Slip: func() slip.Slip { return inquiry }, IsDone: func(n *api.Incoming) bool { return n.Advice != nil },
	}).Answer
	if stated == nil {
		due.Store(true)
		return
	}
	for _, b := range stated.Advice.Balances {
		all := &api.Payment{To: self, Asset: b.Asset, Amount: api.UpTo64Bits(b.Amount)}
		result, _ := w.order(ctx, keyed.NewSource(treasury, c.Now()), all, false)
		if result.Outcome != api.Refused && (result.Err != nil || b.Amount.Hi > 0) {
			due.Store(true)
		}
	}
}

// reviewOwnAccount is a part of reviewDuties.
func (w *Writer) reviewOwnAccount() error {
	if w.Account() == nil || w.options.Opaque {
		return nil
	}
	record, err := w.Recorded(booking.AccountKey)
	w.ownAccount.paidAsWallet.Store(record != nil)
	return err
}
