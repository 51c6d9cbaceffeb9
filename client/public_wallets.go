package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/wallets"
)

// Balance reads what key has from the operators, and opens a wallet's accounts. It makes no transition, and does not disturb a running writer.
func (c *Client) Balance(ctx context.Context, key Key) (State, error) {
	return wallets.Balance(ctx, c.conn, key)
}

// Disclose opens the sub-root of key's leaf in root, for an auditor.
func (c *Client) Disclose(ctx context.Context, key Key, root *Root) (*Disclosure, error) {
	return wallets.Disclose(ctx, c.conn, key, root)
}

// ClearAt is how many advices may wait for a wallet, before its Writer consumes them by itself.
const ClearAt = wallets.ClearAt

// Collected is what a wallet has, and what is new.
type Collected = wallets.Collected

// IsOverLimit reports a payment that a Limit has refused.
func IsOverLimit(err error) bool {
	return wallets.IsOverLimit(err)
}

// CheckLimits returns an ErrInvalid unless a desk or a wallet could have these.
func CheckLimits(limits []Limit) error {
	return wallets.CheckLimits(limits)
}

// Controls reads a wallet's from its teller's chain. For a key that is not the wallet's home it returns ErrInvalid.
func (c *Client) Controls(ctx context.Context, teller Key, wallet Address) (Controls, error) {
	return wallets.Controls(ctx, c.conn, teller, wallet)
}

// SetControls has a running teller record a wallet's, and fences none of its hosts. Give it what Controls returned, with
// your changes. If another call has set them since, it is ErrRefused, though a freeze in it may hold. After ErrInDoubt, read and set them again.
func (c *Client) SetControls(ctx context.Context, teller Key, wallet Address, controls Controls) error {
	return wallets.SetControls(ctx, c.conn, teller, wallet, controls)
}

// SetLimits is SetControls for a change that leaves Frozen as it was read. If it is refused, it has frozen nothing.
func (c *Client) SetLimits(ctx context.Context, teller Key, wallet Address, controls Controls) error {
	return wallets.SetLimits(ctx, c.conn, teller, wallet, controls)
}

// LastWithDues returns, for each asset, the last transition after which a wallet's own balance still counted its Dues, as releases without tellers had it.
// The next one takes them out, which shows in its Posting as Adjusted.
func (c *Client) LastWithDues(ctx context.Context, key Key) (map[string]uint64, error) {
	return earlier.LastWithDues(ctx, c.conn, key)
}
