package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
)

// DefaultMaxUnhandled is the default of WriterOptions.MaxUnhandled. It holds about 200,000 short notes.
const DefaultMaxUnhandled = 128 << 20

// Unhandled describes the consumed notes past the bookmark, which operators keep for a standby.
type Unhandled struct {
	Notes uint64
	Bytes uint64 // as they count toward Limit
	Limit uint64
	Junk  uint64 // bytes that operators hold besides, since they arrived together with those notes
	Full  bool   // the writer consumes no more until the program has handled some
}

// Unhandled returns what operators keep for this writer's chain.
func (w *Writer) Unhandled() Unhandled {
	load, limit, full := w.keeper.Status()
	return Unhandled{load.Notes, load.Weight, limit, load.Shared, full}
}

var errKeepNeedsDesk = api.Invalid(errors.New("running as a desk, or WriterOptions.KeepUnhandled, needs a chain that is bound to an account, and is not a teller's"))

func (o *WriterOptions) checkKeep() error {
	if o.MaxUnhandled > kept.MaxHeld {
		return fmt.Errorf("WriterOptions.MaxUnhandled is at most %d", kept.MaxHeld)
	}
	return nil
}

// openKeeper works out from the stored events what is kept.
func (w *Writer) openKeeper() error {
	k, head := &w.keeper, w.State().Number
	stored := kept.Stored{After: head}
	keeping, err := layout.Get(w.Book.Store, layout.KeptKey, stored.Code)
	if err != nil {
		return err
	}
	stated, err := w.Book.Store.Get(layout.KeepStatedKey)
	if err != nil {
		return err
	}
	w.duties.keepStated = stated != nil
	after, mode := min(max(stored.After, w.Trimmed()), head), kept.Nothing
	if w.options.KeepUnhandled || keeping && !stored.Recent {
		mode = kept.All
	} else if keeping {
		mode = kept.Recent
	}
	k.Start(mode, cmp.Or(w.options.MaxUnhandled, DefaultMaxUnhandled), after)
	for e, err := range w.Events(after) {
		if err != nil {
			return err
		}
		k.Committed(e.Number, e.Rebuilt, func() kept.Load { return booking.KeptLoad(e) })
	}
	bookmark, err := w.Bookmark()
	k.Handled(bookmark)
	return err
}

// rememberKeeping has the folder's later writers keep notes too, even if this one, which has claimed the chain, writes nothing.
func (w *Writer) rememberKeeping() {
	if !w.options.KeepUnhandled || w.Core.Err() != nil {
		return
	}
	var stored kept.Stored
	keeping, err := layout.Get(w.Book.Store, layout.KeptKey, stored.Code)
	if err == nil && (!keeping || stored.Recent) {
		err = w.Book.Write(w.putKept())
	}
	if err != nil {
		w.Core.Stop(err)
	}
}

func (w *Writer) putKept() statestore.Edit { return layout.Put(layout.KeptKey, w.keeper.Stored().Code) }

// mustStateKeep reports whether no transition says yet that the chain keeps all. Other folders learn it only so.
// A desk that is leaving takes no payments.
func (w *Writer) mustStateKeep() bool {
	stated := w.duties.keepStated || w.anyPending(func(p *folder.Pending) bool { return p.StatesKeep })
	return w.options.KeepUnhandled && !stated && w.Leaving.stated == nil
}

// noteKeepStated takes each committed transition that this folder wrote.
func (w *Writer) noteKeepStated(p *folder.Pending) {
	if p.StatesKeep && !w.duties.keepStated {
		w.duties.keepStated = true
		_ = w.Book.Write(layout.PutNumber(layout.KeepStatedKey, 1)) // without it, the next start only asks again
	}
}

// bookmarkAfter is how long a moved bookmark waits for a transition that is made anyway.
const bookmarkAfter = 500 * time.Millisecond

// untilBookmark returns how long until a transition is due for the bookmark alone.
func (w *Writer) untilBookmark(now time.Time) time.Duration {
	switch {
	case !w.keeper.HasNews():
		return never
	case w.Core.Closing():
		return 0
	}
	return bookmarkAfter - now.Sub(w.lastMade)
}

// askToKeep returns what the next transition asks of operators, or nil, and has that stored with it.
func (w *Writer) askToKeep(d *booking.Draft) *format.Keep {
	if d.Account == nil && hasPayout(d.Event.Received) { // its memo says whom to pay outside, and nothing else has that
		w.keeper.TurnOn(kept.All)
	} else if d.Account != nil && !d.Teller && len(d.Event.Received) > 0 && !w.options.KeepNothing {
		w.keeper.TurnOn(kept.Recent)
	}
	if d.LowDisks { // which take only transitions that free room
		w.keeper.Shed()
	}
	keep := w.keeper.Ask()
	if keep != nil {
		stored := kept.Stored{After: keep.After, Recent: keep.Recent}
		w.Unstored = append(w.Unstored, layout.Put(layout.KeptKey, stored.Code))
	}
	return keep
}

// hasPayout reports whether a chain with no account has credited a treasury's payment. A wallet gets only advices of those.
func hasPayout(booked []api.Incoming) bool {
	for i := range booked {
		if n := &booked[i]; n.Kind == api.KindTransfer && n.Amount > 0 && n.Discarded == "" && api.ByDesk(n) {
			return true
		}
	}
	return false
}

// Once operators keep as much as they may, and the keeper lets none of it go,
// the writer consumes nothing more, and notes wait in the mailbox.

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
	w.keeper.Insist(true)
	w.Post(func() { w.outOfRoom = cancel })
	return ctx, func() { w.keeper.Insist(false); cancel(nil) }
}

// endReceiveIfFull ends the context of whileRoom, once all that fits is committed.
func (w *Writer) endReceiveIfFull() {
	if w.outOfRoom != nil && w.intake.WaitingCount() > 0 && w.Unhandled().Full && !w.anyPending(receives) {
		w.outOfRoom(api.ErrUnhandled)
		w.outOfRoom = nil
	}
}
