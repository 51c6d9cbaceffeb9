package main

import (
	"context"
	"fmt"
	"slices"
)

// A total is what the market's desks and tellers held at one root.
type total struct {
	At             moment
	Sum, Deposited uint64 // the second is all that the bank had begun to send them by then
}

// readTotal adds the treasury up as an auditor would, at the latest root.
func (m *market) readTotal(ctx context.Context) error {
	root, err := m.client.Root(ctx, m.auditor, m.account)
	if err != nil {
		return err
	}
	t := total{At: now(), Deposited: m.deposited.Load()}
	for _, key := range slices.Concat(m.keys[:firstWallet], m.tellers) {
		opened, err := m.client.Disclose(ctx, key, root)
		if err != nil {
			return err
		}
		if err := opened.Verify(m.network, m.account, root); err != nil {
			add(m.record, &m.BadAudits, fmt.Sprintf("a disclosure in the market at %v: %v", t.At, err))
		}
		t.Sum += opened.Balances.Of(asset).Lo
	}
	add(m.record, &m.Market.Totals, t)
	return nil
}
