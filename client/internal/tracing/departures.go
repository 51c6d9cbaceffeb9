package tracing

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// LeftWithoutPaying reports whether the operators show that a desk's chain has closed with no transition for an id.
func LeftWithoutPaying(ctx context.Context, c *remote.Conn, key format.Key, id string) bool {
	if left, _ := c.HasLeft(ctx, key.Address()); !left { // without an answer, nothing is shown
		return false
	}
	sent, err := FindAfter(ctx, c, key, id, 0)
	return errors.Is(err, api.ErrUnknownKey) || err == nil && sent.Outcome == api.InDoubt && sent.NoteID == format.NoteID{} && sent.Ref == slip.Ref{}
}
