package auditing

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Earlier releases recorded a debt to every payee that was not known to have joined. If that key joined under such a release,
// it credits those payments as a colleague's. The debts are then void: they are neither disclosed nor swept.
// A key that joins later gets them in its account at a teller, and has that paid to its balance.

// VoidDebts lists the beginnings of the keys of void records.
type VoidDebts []string

func (v VoidDebts) Has(key string) bool {
	return slices.ContainsFunc(v, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// FindVoidDebts asks which of the members that a desk has records for are such elders. Recorded looks for a key with a prefix.
func FindVoidDebts(ctx context.Context, c *remote.Conn, key format.Key, recorded func(prefix string) (bool, error)) (void VoidDebts, _ error) {
	account, err := c.JoinedAccount(ctx, key)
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
		elder, err := c.IsElder(ctx, account.ID(c.Net), member)
		if err != nil {
			return nil, err
		}
		if elder {
			void = append(void, prefix)
		}
	}
	return void, nil
}
