package client

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/closing"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/wallets"
)

// HasPassed reports whether key's chain, with this head, can gain no transition that was signed before a time.
// Until then a statement of a period that ends there is provisional.
func (c *Client) HasPassed(ctx context.Context, key Key, t time.Time, head uint64) (bool, error) {
	return history.HasPassed(ctx, c.conn, key, t, head)
}

// TellersPassed is HasPassed for a wallet's account in each treasury. It asks their tellers, which opens the accounts.
func (c *Client) TellersPassed(ctx context.Context, key Key, t time.Time) map[Hash]bool {
	return wallets.TellersPassed(ctx, c.conn, key, t)
}

// EndPeriod makes the statements up to a past time final. If the chain has begun and has no later transition, it writes an empty one.
// Follow does so for a member after each midnight in UTC.
func (w *Writer) EndPeriod(ctx context.Context, end time.Time) error {
	return closing.EndPeriod(ctx, w.writer, end)
}
