package client

import (
	"context"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// Owed returns what a desk owed to all wallets together after its transition number.
// It reads the chain from its start, and does not disturb a running writer.
func (c *Client) Owed(ctx context.Context, key Key, number uint64) (Balances, error) {
	if number == 0 {
		return nil, nil
	}
	debts := ledger.Debts{}
	for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: 1, Changes: true}, number) {
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= number; i++ {
			change, err := ledger.OpenChange(c.net, key, &page.Stretch.Headers[i], page.Changes[i])
			if err == nil {
				err = debts.Apply(change.Edits)
			}
			if err != nil && !spoiled(key, err) {
				return nil, err
			}
		}
	}
	return debts.ByAsset()
}
