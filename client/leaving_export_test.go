package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
)

// stateLeaving has the chain name an heir, and consumes nothing.
func stateLeaving(ctx context.Context, w *partition.Writer, heir Address) error {
	return errors.Join(w.Claim(ctx), w.StateLeaving(ctx, &format.Leaving{Heir: &heir}))
}

// StateLeaving has the chain name an heir, and consumes nothing.
func (w *Writer) StateLeaving(ctx context.Context, heir Address) error {
	return stateLeaving(ctx, w.writer, heir)
}
