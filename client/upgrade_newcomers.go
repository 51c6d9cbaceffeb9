package client

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Earlier releases recorded a debt to every payee that was not known to have joined. If that key joined under such a release,
// it credits those payments as a colleague's. The debts are then void: they are neither disclosed nor swept.
// A key that joins later gets them in its account at a teller, and has that paid to its balance.

// voidDebts lists the beginnings of the keys of void records.
type voidDebts []string

func (v voidDebts) has(key string) bool {
	return slices.ContainsFunc(v, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// findVoidDebts asks which of the members that a desk has records for are such elders. Recorded looks for a key with a prefix.
func (c *Client) findVoidDebts(ctx context.Context, key Key, recorded func(prefix string) (bool, error)) (void voidDebts, _ error) {
	account, err := c.joinedAccount(ctx, key)
	if err != nil || account == nil {
		return nil, err
	}
	for _, member := range account.Partitions {
		prefix := ledger.OwedKey(member, "")
		found, err := recorded(prefix)
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		elder, err := c.isElder(ctx, account.ID(c.net), member)
		if err != nil {
			return nil, err
		}
		if elder {
			void = append(void, prefix)
		}
	}
	return void, nil
}

func (w *Writer) voidDebts(ctx context.Context) (voidDebts, error) {
	return w.client.findVoidDebts(ctx, w.key, func(prefix string) (bool, error) {
		first, err := w.book.register.NextKey(prefix, ledger.OwedEnd)
		return strings.HasPrefix(first, prefix), err
	})
}

// hasDebts reports whether the register holds a debt that is not void.
func (w *Writer) hasDebts(ctx context.Context) (bool, error) {
	void, err := w.voidDebts(ctx)
	if err != nil {
		return false, err
	}
	for key, err := range w.book.register.Keys(ledger.OwedPrefix, ledger.OwedEnd) {
		if err != nil || !void.has(key) {
			return err == nil, err
		}
	}
	return false, nil
}

// emptyOwnAccount has a desk's teller pay it what it was paid as a wallet, if there may be any. After a failure the next call tries again.
// It runs outside the loop.
func (w *Writer) emptyOwnAccount(ctx context.Context) {
	c, self, due := w.client, w.key.Address(), &w.duties.conversion.paidAsWallet
	if !due.Load() {
		return
	}
	treasury := accountID(c.net, w.account.Load())
	if treasury == (Hash{}) || len(w.account.Load().Tellers.Addresses) == 0 || !due.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.pool.Timeout/4)
	defer cancel()
	if wasRecovered(w.key) || !slices.Contains(c.treasuries(), treasury) { // so it can give no order
		if w.recallAsDesk(ctx, self, Ref{}) != nil {
			due.Store(true)
		}
		return
	}
	inquiry := &slip.Inquiry{Ref: keyed.NewSource(treasury, c.now()).Ref}
	stated := c.ask(ctx, &request{
		key: w.key, teller: c.homeOf(treasury, self), kind: KindInquiry, ref: inquiry.Ref,
		slip: func() slip.Slip { return inquiry }, isDone: func(n *Incoming) bool { return n.Advice != nil },
	}).answer
	if stated == nil {
		due.Store(true)
		return
	}
	for _, b := range stated.Advice.Balances {
		result, _ := w.order(ctx, keyed.NewSource(treasury, c.now()), &Payment{To: self, Asset: b.Asset, Amount: upTo64Bits(b.Amount)})
		if result.Outcome != Refused && (result.Err != nil || b.Amount.Hi > 0) {
			due.Store(true)
		}
	}
}
