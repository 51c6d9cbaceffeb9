package booking

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// An Usher puts a teller's notes in their order. What the mailbox had when an order was made is in the same pass
// as that order, or in an earlier one. So the notes that wait their turn are held until their pass has ended.
// In steady use a pass is one page, and nothing is held.
type Usher struct {
	Intake *Intake
	Pass   context.Context

	held   *Arrivals
	weight int
	again  *wire.Cursor // from where it has left such notes in the mailbox, since it held too many
}

func waitsItsTurn(n *api.Incoming) bool {
	opened := api.BookingOf(n).Opened
	return opened != nil && money.WaitsItsTurn(opened.Slip, n.Stamp != nil)
}

func goesFirst(n *api.Incoming) bool { return !waitsItsTurn(n) }

// Admit takes a page's opened notes, and returns those that may be booked now. After the last page of a pass it
// may also return a cursor. The rest of that pass must then be read again from there.
func (u *Usher) Admit(a *Arrivals) (now *Arrivals, again *wire.Cursor) {
	for i := 0; a.mixed && i < len(a.Opened); i++ {
		if opened := api.BookingOf(&a.Opened[i]).Opened; opened != nil {
			opened.MayBeEarly = true
		}
	}
	if !a.Partial && u.held == nil && inOrder(a.Opened) {
		return a, nil
	}
	now = a.Extract(goesFirst)
	if u.again == nil && a.Partial && u.weight >= IntakeWeight {
		u.again = new(a.From)
	}
	if u.again == nil {
		u.weight += NoteWeight*len(a.Opened) + a.Bytes()
		u.held = u.held.Then(a)
	} else {
		u.Intake.forget(u.Pass, a.Sealed)
	}
	if a.Partial {
		return now, nil
	}
	now, again = now.Then(u.held), u.again
	now.Last, now.Whole = a.Last && again == nil, a.Whole
	u.held, u.weight, u.again = nil, 0, nil
	return now, again
}

// Close leaves what is held to the next reader of the mailbox.
func (u *Usher) Close() {
	if u.held != nil {
		u.Intake.forget(u.Pass, u.held.Sealed)
	}
}

func inOrder(notes []api.Incoming) bool {
	waiting := false
	return !slices.ContainsFunc(notes, func(n api.Incoming) bool {
		passed := waiting
		waiting = waitsItsTurn(&n)
		return passed && !waiting
	})
}

// forget lets notes that were sifted through again.
func (in *Intake) forget(pass context.Context, notes []*format.Note) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	for i := 0; i < len(notes) && pass == in.Pass; i++ {
		delete(in.Seen, notes[i].ID)
	}
}
