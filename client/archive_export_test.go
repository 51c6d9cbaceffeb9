package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/archive"
)

// ListEmptyArchive lists an archive whose index hides every record, as a thief might.
func (c *Client) ListEmptyArchive(ctx context.Context, key Key) error {
	s := shelf{c, key}
	last, listed, err := s.latest(ctx)
	if err == nil {
		_, err = c.appendSide(ctx, s.side(manifests), listed, &archive.Manifest{Number: last.Number, Horizon: last.Horizon})
	}
	return err
}
