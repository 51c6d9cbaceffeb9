package client

import (
	"context"
	"errors"
	"math"

	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// ErrUsedAsWallet stops a writer whose key cannot join its account. It is also ErrInvalid.
var ErrUsedAsWallet = errors.New("this key has paid as a wallet, or has opened an account in another treasury, so it cannot join: use a new key")

// checkMayJoin keeps a key from joining if a desk would pay its ids again, or could not reach its money. An order leaves
// the chain empty, so the mailbox has all the advices. A desk empties an account in its own treasury. It runs outside the loop.
func (w *Writer) checkMayJoin(ctx context.Context, account *Account) error {
	self, id, tellers := w.key.Address(), account.ID(w.client.net), trustedTellers(w.client.net)
	if len(account.Tellers.Addresses) > 0 {
		tellers[id] = account.Tellers.Addresses
	}
	if account.IsTeller(self) || len(tellers) == 0 {
		return nil
	}
	facts, opener, used := money.Facts{Self: self, Trusted: tellers}, lazyOpener(w.client.net, w.key), false
	_, err := w.client.skim(ctx, w.key, math.MaxInt, func(page *wire.Page) {
		for _, note := range openAll(opener, notesOf(page, func(n *Note) bool { return n.Stamp != nil && facts.Counts(n.Stamp) })) {
			if a, is := note.opened.Slip.(*slip.Advice); is && a.Open {
				used = used || a.Event == slip.Paid || a.Event == slip.Refused || note.Stamp.Account != id
				w.duties.conversion.opened.Store(true)
			}
		}
	})
	if used {
		return invalid(ErrUsedAsWallet)
	}
	return err
}
