package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/format"
)

// StateLeaving has the chain name an heir, and consumes nothing.
func (w *Writer) StateLeaving(ctx context.Context, heir Address) error {
	return errors.Join(w.Claim(ctx), w.stateLeaving(ctx, &format.Leaving{Heir: &heir}))
}
