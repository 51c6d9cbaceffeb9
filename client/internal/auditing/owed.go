package auditing

import (
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// Owed returns the debts of earlier releases that a desk had not yet swept after its transition number, but for the void ones.
// It reads the chain from the archive before that, and does not disturb a running writer.
func Owed(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (ledger.Balances, error) {
	return SumOwed(ctx, c, key, number, nil)
}

// OwedAt is Owed at a root. A payee that had not joined by then is still a wallet, so a saved root keeps its total.
func OwedAt(ctx context.Context, c *remote.Conn, key format.Key, root *format.Root) (ledger.Balances, error) {
	leaf, err := api.LeafOf(root, key)
	if err != nil {
		return nil, err
	}
	return SumOwed(ctx, c, key, leaf.Number, root)
}

func SumOwed(ctx context.Context, c *remote.Conn, key format.Key, number uint64, root *format.Root) (ledger.Balances, error) {
	if number == 0 {
		return nil, nil
	}
	debts, after, err := debtsUpTo(ctx, history.Shelf{Client: c, Key: key}, number)
	if err != nil {
		if err := api.OnlyIfPassing(ctx, err); err != nil {
			return nil, err
		}
		debts, after = ledger.Debts{}, 0
	}
	for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: min(after+1, number), Changes: true}, number) {
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= number; i++ {
			change, err := ledger.OpenChange(c.Net, key, &page.Stretch.Headers[i], page.Changes[i])
			if err == nil {
				err = debts.Apply(change.Edits)
			}
			if err != nil && !history.Spoiled(key, err) {
				return nil, err
			}
		}
	}
	return sumDebts(ctx, c, key, debts, root)
}

// sumDebts leaves out the void ones.
func sumDebts(ctx context.Context, c *remote.Conn, key format.Key, debts ledger.Debts, root *format.Root) (ledger.Balances, error) {
	creditors := map[string]bool{}
	for record := range debts {
		creditors[record[:min(len(record), len(ledger.OwedKey(format.Address{}, "")))]] = true
	}
	void, err := FindVoidDebts(ctx, c, key, func(prefix string) (bool, error) { return creditors[prefix], nil })
	if err != nil {
		return nil, err
	}
	if root != nil {
		void = slices.DeleteFunc(void, func(prefix string) bool {
			return !slices.ContainsFunc(root.Leaves, func(leaf format.Leaf) bool { return leaf.Number > 0 && ledger.OwedKey(leaf.Partition, "") == prefix })
		})
	}
	maps.DeleteFunc(debts, func(record string, _ ledger.Sum) bool { return void.Has(record) })
	return debts.ByAsset()
}

// debtsUpTo returns the debts in the last archive up to a transition, and the transition that this covers.
func debtsUpTo(ctx context.Context, s history.Shelf, number uint64) (debts ledger.Debts, covered uint64, _ error) {
	m, err := s.UpTo(ctx, number)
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
