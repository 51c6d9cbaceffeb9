package partition

import (
	"context"
	"errors"
	"maps"
	"math"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ErrUsedAsWallet stops a writer whose key cannot join its account. It is also ErrInvalid.
var ErrUsedAsWallet = errors.New("this key has paid as a wallet, or has opened an account in another treasury, so it cannot join: use a new key")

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
				w.duties.conversion.opened.Store(true)
			}
		}
	})
	if used {
		return api.Invalid(ErrUsedAsWallet)
	}
	return err
}
