package closing

import (
	"context"

	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A desk that has handed over consumes no more payments: they go back once it has left. Until then they are its own at a close.

// leftWaiting collects those payments, among the notes that a call covers.
type leftWaiting struct {
	w       *partition.Writer
	leaving *format.Leaving
	flows   map[format.NoteID]money.Flow
}

func newLeftWaiting(w *partition.Writer) *leftWaiting {
	l := &leftWaiting{w: w, flows: map[format.NoteID]money.Flow{}}
	w.InLoop(func() { l.leaving = w.StatedLeaving() })
	return l
}

// take reports whether a note is a payment that the leaving desk leaves waiting.
func (l *leftWaiting) take(n *format.Note) bool {
	w := l.w
	if l.leaving == nil || l.leaving.Heir == nil || n.Stamp.IsBounce() || members.CannotGoBack(w.Client.Net, w.Account(), l.leaving, n.Stamp) {
		return false
	}
	flow, known := money.FlowOfWaiting(&money.Open(w.Client.Net, w.Wallet.Seals.Opener, []*format.Note{n})[0])
	if !flow.Sum.IsZero() {
		l.flows[n.ID] = flow
	}
	return known
}

// addTo enters the waiting payments in a cut, unless the desk has gone on after all, and so may have consumed them.
func (l *leftWaiting) addTo(ctx context.Context, cut *books.Cut) error {
	for id, flow := range l.flows {
		if consumed, err := l.w.Client.Consumed(ctx, l.w.Key.Address(), id); err != nil {
			return err
		} else if consumed {
			return errNotesWait
		}
		cut.Add([]money.Flow{flow})
	}
	return nil
}
