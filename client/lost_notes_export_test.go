package client

import (
	"context"

	"noterelay.example/noterelay/internal/format/ledger"
)

// ChangeAt opens the change of one of key's transitions.
func (c *Client) ChangeAt(ctx context.Context, key Key, number uint64) (ledger.Change, error) {
	past, err := c.changeAt(ctx, key, number)
	if err != nil {
		return ledger.Change{}, err
	}
	return past.Change, nil
}
