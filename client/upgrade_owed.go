package client

import (
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// Owed returns the debts of earlier releases that a desk had not yet swept after its transition number, but for the void ones.
// It reads the chain from the archive before that, and does not disturb a running writer.
func (c *Client) Owed(ctx context.Context, key Key, number uint64) (Balances, error) {
	return c.owed(ctx, key, number, nil)
}

// OwedAt is Owed at a root. A payee that had not joined by then is still a wallet, so a saved root keeps its total.
func (c *Client) OwedAt(ctx context.Context, key Key, root *Root) (Balances, error) {
	leaf, err := leafOf(root, key)
	if err != nil {
		return nil, err
	}
	return c.owed(ctx, key, leaf.Number, root)
}

func (c *Client) owed(ctx context.Context, key Key, number uint64, root *Root) (Balances, error) {
	if number == 0 {
		return nil, nil
	}
	debts, after, err := shelf{c, key}.debtsUpTo(ctx, number)
	if err != nil {
		if err := onlyIfPassing(ctx, err); err != nil {
			return nil, err
		}
		debts, after = ledger.Debts{}, 0
	}
	for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: min(after+1, number), Changes: true}, number) {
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
	return c.sumDebts(ctx, key, debts, root)
}

// sumDebts leaves out the void ones.
func (c *Client) sumDebts(ctx context.Context, key Key, debts ledger.Debts, root *Root) (Balances, error) {
	creditors := map[string]bool{}
	for record := range debts {
		creditors[record[:min(len(record), len(ledger.OwedKey(Address{}, "")))]] = true
	}
	void, err := c.findVoidDebts(ctx, key, func(prefix string) (bool, error) { return creditors[prefix], nil })
	if err != nil {
		return nil, err
	}
	if root != nil {
		void = slices.DeleteFunc(void, func(prefix string) bool {
			return !slices.ContainsFunc(root.Leaves, func(leaf Leaf) bool { return leaf.Number > 0 && ledger.OwedKey(leaf.Partition, "") == prefix })
		})
	}
	maps.DeleteFunc(debts, func(record string, _ ledger.Sum) bool { return void.has(record) })
	return debts.ByAsset()
}

// debtsUpTo returns the debts in the last archive up to a transition, and the transition that this covers.
func (s shelf) debtsUpTo(ctx context.Context, number uint64) (debts ledger.Debts, covered uint64, _ error) {
	m, err := s.upTo(ctx, number)
	debts = ledger.Debts{}
	for first := uint64(0); err == nil && first < m.Records.Pages; first += archive.PartPages {
		var records archive.Records
		records, err = archive.ReadRecords(ctx, s, m.Records, first)
		if err == nil {
			err = debts.Apply(records)
		}
	}
	return debts, m.Number, err
}
