package partition

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format/wire"
)

// oldNotesWithin is how long a new teller's first orders wait for notes that only an archive can judge.
// Anyone can send such notes, so no later order waits for them.
const oldNotesWithin = 2 * time.Second

// tellersOrder joins a teller's fetch to the booking.Usher that its pages go through, once they are opened.
type tellersOrder struct {
	oldNotesBy time.Time
	again      chan *wire.Cursor // the usher's word on each pass of several pages

	partial   bool // the last page was
	rereading bool
}

// keepOrder returns nil for any writer but a teller's. It runs in the mailbox's turn.
func (w *Writer) keepOrder() *tellersOrder {
	if !w.IsTeller() {
		return nil
	}
	t := &w.duties.teller
	if t.firstRead.IsZero() {
		t.firstRead = time.Now()
	}
	return &tellersOrder{oldNotesBy: t.firstRead.Add(oldNotesWithin), again: make(chan *wire.Cursor, 1)}
}

// usher passes on the pages' notes in the order in which they must be booked.
func (o *tellersOrder) usher(
	pass context.Context, in *booking.Intake, pages chan *booking.Arrivals,
) chan *booking.Arrivals {
	ordered := make(chan *booking.Arrivals)
	go func() {
		u, partial := booking.Usher{Intake: in, Pass: pass}, false
		defer close(ordered)
		defer u.Close()
		for a := range pages {
			ends := partial && !a.Partial
			partial = a.Partial
			now, again := u.Admit(a)
			if ends {
				o.again <- again
			}
			ordered <- now
		}
	}()
	return ordered
}

// send hands on a page that box has just read.
// It reports whether the next must be fetched at once, since notes wait for it.
func (o *tellersOrder) send(a *booking.Arrivals, box *mailbox.Reader, pages chan<- *booking.Arrivals) (goesOn bool) {
	o.rereading = o.rereading && box.Rereads()
	partial := !o.rereading && (box.InBacklog() || !box.Whole && time.Now().Before(o.oldNotesBy))
	a.From, a.Partial = box.From, partial
	pages <- a
	if o.partial && !partial {
		if from := <-o.again; from != nil {
			box.Reread(*from)
			o.partial, o.rereading = false, true
			return true
		}
	}
	o.partial = partial
	return partial
}
