package partition

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/kept"
)

// An unhandled note is never let go to make room. Once operators keep as much as they may,
// the writer consumes nothing more, and notes wait in the mailbox until the bookmark moves.

// pendingLoad returns what operators will keep for the transitions that are not committed yet.
func (w *Writer) pendingLoad() (load kept.Load) {
	w.anyPending(func(p *folder.Pending) bool {
		if api.ExtrasOf(p.Event).Load != nil {
			load.Weight, load.Shared = load.Weight+api.ExtrasOf(p.Event).Load.Weight, load.Shared+api.ExtrasOf(p.Event).Load.Shared
		}
		return false
	})
	return load
}

// roomToKeep reports whether operators can keep the notes of one more transition.
func (w *Writer) roomToKeep() bool {
	return w.keeper.HasRoom(w.pendingLoad())
}

// whileRoom returns a context that ends with ErrUnhandled once notes wait for room. Only the call that has the mailbox may use it.
func (w *Writer) whileRoom(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	w.Post(func() { w.outOfRoom = cancel })
	return ctx, func() { cancel(nil) }
}

// endReceiveIfFull ends the context of whileRoom, once all that fits is committed.
func (w *Writer) endReceiveIfFull() {
	if w.outOfRoom != nil && w.intake.WaitingCount() > 0 && w.Unhandled().Full && !w.anyPending(receives) {
		w.outOfRoom(api.ErrUnhandled)
		w.outOfRoom = nil
	}
}
