package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/clientcore/writer"
)

// CheckNotAstray must pass before the folder answers a repeat, or takes in more of a chain. That is known to reach number head.
func (w *Writer) CheckNotAstray(ctx context.Context, head uint64) error {
	if err := w.Migrations.FindReach(ctx); err != nil {
		return err
	}
	return folder.CheckFurthest(ctx, w.Client, w.Key, w.Book, head)
}

// stopIfAhead keeps a writer from writing if its register has more than the chain that it has just claimed.
// Prepare may have read a newer writer's transitions since the claim. Only a second claim tells that from a loss.
func (w *Writer) stopIfAhead() {
	switch known := w.Book.Register.Known(); {
	case !w.Core.Confirmed() || known <= w.State().Number:
	case w.wasAhead:
		w.Core.Stop(writer.Astray(known))
	default:
		w.wasAhead = true
		w.Core.ClaimAgain()
	}
}
