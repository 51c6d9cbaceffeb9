package tracing

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// A state folder is a cache: operators that resume from old disks can lose what it calls saved. So only they say that a note is.

var ErrNotHeld = errors.New("the operators do not have this note, although it was saved: they have resumed from old disks")

// Confirm returns nil if the operators have a direct note, or its recipient has consumed it.
func Confirm(ctx context.Context, c *remote.Conn, to format.Address, id format.NoteID) error {
	fate, err := c.Search(ctx, to, id, api.Payer{})
	if err == nil && fate == api.Unknown {
		return ErrNotHeld
	}
	return err
}
