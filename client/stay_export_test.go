package client

import (
	"context"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format/ledger"
)

// RestateAsBefore says again that the desk is leaving, as an earlier release does before it submits a removal.
func (w *Writer) RestateAsBefore(ctx context.Context) error {
	key := ledger.LeavingKey(w.key)
	edits := register.Edits{key: w.readRecord(key)}
	return w.commitDuty(ctx, func() { w.leaving.edits = edits })
}
