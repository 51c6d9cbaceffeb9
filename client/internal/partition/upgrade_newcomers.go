package partition

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/auditing"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

func (w *Writer) voidDebts(ctx context.Context) (auditing.VoidDebts, error) {
	return auditing.FindVoidDebts(ctx, w.Client, w.Key, func(prefix string) (bool, error) {
		first, err := w.Book.Register.NextKey(prefix, ledger.OwedEnd)
		return strings.HasPrefix(first, prefix), err
	})
}

// hasDebts reports whether the register holds a debt that is not void.
func (w *Writer) hasDebts(ctx context.Context) (bool, error) {
	void, err := w.voidDebts(ctx)
	if err != nil {
		return false, err
	}
	for key, err := range w.Book.Register.Keys(ledger.OwedPrefix, ledger.OwedEnd) {
		if err != nil || !void.Has(key) {
			return err == nil, err
		}
	}
	return false, nil
}

// emptyOwnAccount has a desk's teller pay it what it was paid as a wallet, if there may be any. After a failure the next call tries again.
// It runs outside the loop.
func (w *Writer) emptyOwnAccount(ctx context.Context) {
	c, self, due := w.Client, w.Key.Address(), &w.duties.conversion.paidAsWallet
	if !due.Load() {
		return
	}
	treasury := accountID(c.Net, w.account.Load())
	if treasury == (format.Hash{}) || len(w.account.Load().Tellers.Addresses) == 0 || !due.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.Pool.Timeout/4)
	defer cancel()
	if remote.WasRecovered(w.Key) || !slices.Contains(c.Treasuries(), treasury) { // so it can give no order
		if w.recallAsDesk(ctx, self, slip.Ref{}) != nil {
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
		result, _ := w.order(ctx, keyed.NewSource(treasury, c.Now()), &api.Payment{To: self, Asset: b.Asset, Amount: upTo64Bits(b.Amount)})
		if result.Outcome != api.Refused && (result.Err != nil || b.Amount.Hi > 0) {
			due.Store(true)
		}
	}
}
