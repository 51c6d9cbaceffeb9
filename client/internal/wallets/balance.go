package wallets

import (
	"context"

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
	for i := range g.Fresh {
		if a := g.Fresh[i].Advice; a != nil && (a.Event == slip.Paid || a.Event == slip.TakenBack) {
			_ = state.Balances.Credit(a.Asset, 0) // to list what was just spent, if there is room
		}
	}
	return state, err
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
