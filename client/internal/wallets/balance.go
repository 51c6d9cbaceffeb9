package wallets

import (
	"context"
	"slices"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Balance reads what key has from the operators, and opens a wallet's accounts. It makes no transition, and does not disturb a running writer.
func Balance(ctx context.Context, c *remote.Conn, key format.Key) (api.State, error) {
	e, err := history.Rebuild(ctx, c, key, 0, nil)
	if err != nil {
		return api.State{}, err
	}
	if e.Account != (format.Hash{}) || len(c.Treasuries()) == 0 {
		return api.State{Number: e.Number, Balances: e.Balances, Unlisted: e.Account == format.Hash{} && lacksAnyTellers(c)}, nil
	}
	w := Wallet{Client: c, Key: key, Seals: api.LazyOpener(c.Net, key), Purse: NewPurse()}
	state, g, err := w.Survey(ctx, SkimBytes, e.Number)
	if err == nil {
		state.Unclaimed = w.ShowUse(ctx, g.Begun)
	}
	if err == nil && key.IsRecoveredWallet() {
		err = addFirstKeys(ctx, c, key.First(), &state)
	}
	for i := range g.Fresh {
		if a := g.Fresh[i].Advice; a != nil && (a.Event == slip.Paid || a.Event == slip.TakenBack) {
			_ = state.Balances.Credit(a.Asset, 0) // to list what was just spent, if there is room
		}
	}
	return state, err
}

// addFirstKeys adds a recovered wallet's own balance, which stays in its first key's chain. A thief may have spoiled
// that.
func addFirstKeys(ctx context.Context, c *remote.Conn, first format.Key, state *api.State) error {
	p, err := readPurse(ctx, c, first, 0)
	if err != nil || p.Desk {
		return api.OnlyIfPassing(ctx, err)
	}
	for _, b := range p.Own {
		state.Own, state.Balances = plus(state.Own, b), plus(state.Balances, b)
	}
	return nil
}

// plus returns balances with one more. A sum stops at the largest.
func plus(balances ledger.Balances, b ledger.Balance) ledger.Balances {
	i, found := slices.BinarySearchFunc(balances, b.Asset, func(held ledger.Balance, asset string) int {
		return strings.Compare(held.Asset, asset)
	})
	if !found {
		return slices.Insert(balances, i, b)
	}
	balances[i].Amount = balances[i].Amount.AddWrap(b.Amount)
	if balances[i].Amount.Cmp(b.Amount) < 0 {
		balances[i].Amount = uint128.Max
	}
	return balances
}

// Disclose opens the sub-root of key's leaf in root, for an auditor.
func Disclose(ctx context.Context, c *remote.Conn, key format.Key, root *format.Root) (*ledger.Disclosure, error) {
	leaf, err := api.LeafOf(root, key)
	if err != nil {
		return nil, err
	}
	if leaf.Number == 0 {
		return &ledger.Disclosure{Partition: key.Address()}, nil
	}
	e, err := history.Rebuild(ctx, c, key, leaf.Number, nil)
	if err != nil {
		return nil, err
	}
	return ledger.Disclose(c.Net, key, &e.Header, e.Balances), nil
}
