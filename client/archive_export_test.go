package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
)

// listEmptyArchive lists an archive whose index hides every record, as a thief might.
func listEmptyArchive(ctx context.Context, c *remote.Conn, key Key) error {
	s := history.Shelf{Client: c, Key: key}
	last, listed, err := s.Latest(ctx)
	if err == nil {
		_, err = c.AppendSide(ctx, s.Side(history.Manifests), listed, &archive.Manifest{Number: last.Number, Horizon: last.Horizon})
	}
	return err
}

// ListEmptyArchive lists an archive whose index hides every record, as a thief might.
func (c *Client) ListEmptyArchive(ctx context.Context, key Key) error {
	return listEmptyArchive(ctx, c.conn, key)
}
