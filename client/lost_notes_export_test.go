package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format/ledger"
)

// changeAt opens the change of one of key's transitions.
func changeAt(ctx context.Context, c *remote.Conn, key Key, number uint64) (ledger.Change, error) {
	past, err := history.ChangeAt(ctx, c, key, number)
	if err != nil {
		return ledger.Change{}, err
	}
	return past.Change, nil
}

// ChangeAt opens the change of one of key's transitions.
func (c *Client) ChangeAt(ctx context.Context, key Key, number uint64) (ledger.Change, error) {
	return changeAt(ctx, c.conn, key, number)
}
