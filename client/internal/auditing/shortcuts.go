package auditing

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// OwedAtByFolder is Client.OwedAt.
func OwedAtByFolder(ctx context.Context, r *folder.Records, root *format.Root) (ledger.Balances, error) {
	leaf, err := api.LeafOf(root, r.Key)
	if err != nil {
		return nil, err
	}
	debts, err := debtsAt(ctx, r, leaf.Number)
	if debts == nil || err != nil { // a running desk may have deleted a file
		return OwedAt(ctx, r.Client, r.Key, root)
	}
	return sumDebts(ctx, r.Client, r.Key, debts, root)
}

// debtsAt returns the folder's debts if they are those after a transition too, and otherwise nil.
func debtsAt(ctx context.Context, r *folder.Records, number uint64) (ledger.Debts, error) {
	known, err := tracing.Vouches(ctx, r)
	from, to := min(known, number)+1, max(known, number)
	if known == 0 || err != nil || to > from+history.LeastTail/history.HeaderWeight { // an archive is nearer
		return nil, err
	}
	isDebt := func(e ledger.Edit) bool { return strings.HasPrefix(e.Key, ledger.OwedPrefix) }
	if from <= to {
		for past, err := range history.Changes(ctx, r.Client, r.Key, from, to) {
			if err != nil || past.Header.Number <= to && slices.ContainsFunc(past.Edits, isDebt) {
				return nil, err
			}
		}
	}
	debts, records := ledger.Debts{}, layout.Records{Store: r.Book.Store}
	for from := ledger.OwedPrefix; ; {
		key, value, err := records.Next(from, ledger.OwedEnd)
		if err != nil || value == nil {
			return debts, err
		}
		if err := debts.Apply([]ledger.Edit{{Key: key, Value: value}}); err != nil {
			return nil, err
		}
		from = key + "\x00"
	}
}
