package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
)

// A recovery can lose a transition, and keep a note that this had delivered. A new folder then pays that id again, since the
// chain has no trace of it. Only the folder that paid it knows the note, so that looks for it before it sends anybody elsewhere.

// ErrDelivered comes with ErrAstray if a payee has a note of the id. A new state folder must not repeat that id.
var ErrDelivered = errors.New("its payee has this payment, so do not repeat it in another state folder: that pays again if its debit is lost")

// tellAstray ends a repeat in doubt, and says whether its payee has the payment. It runs in the loop.
func (w *Writer) tellAstray(r repeat, astray error) {
	legs, err := w.legsBeside(r.id)
	if legs[r.id] == nil {
		legs = w.openLegs()
	}
	w.repeats.searching.Add(1)
	go func() {
		if err == nil {
			err = w.checkUndelivered(legs[r.id], r.asked)
		}
		r.tell(writer.Result{Outcome: writer.InDoubt, Cause: withSearch(astray, err)})
		w.repeats.searching.Add(-1)
		w.Post(nil)
	}()
}

// withSearch adds to ErrAstray how the search for an id's notes has ended.
func withSearch(astray, search error) error {
	if errors.Is(search, ErrDelivered) {
		return fmt.Errorf("%w. But %w", astray, search)
	} else if search != nil {
		return fmt.Errorf("%w. But first repeat it here, since its payee may have it (%w)", astray, search)
	}
	return astray
}

// checkRowsUndelivered names the first row of a payout that its payee has. It reads each event once, and searches once for each consignment.
func (w *Writer) checkRowsUndelivered(ctx context.Context, rows []Row) error {
	asked, stored, searched := time.Now(), map[string][]api.Leg{}, map[tracing.Consignment]bool{}
	w.InLoop(func() { stored = w.openLegs() })
	isRepeat := func(leg api.Leg) bool {
		sent := tracing.Consignment{Number: leg.Number, Mailbox: leg.Via}
		before := searched[sent]
		searched[sent] = true
		return before
	}
	for i := range rows {
		var err error
		if stored[rows[i].ID] == nil {
			var more map[string][]api.Leg
			more, err = w.legsBeside(rows[i].ID)
			maps.Copy(stored, more)
		}
		if err == nil {
			err = cmp.Or(w.checkUndelivered(slices.DeleteFunc(stored[rows[i].ID], isRepeat), asked), context.Cause(ctx))
		}
		if err != nil {
			return fmt.Errorf("check each row's fate by its id. Line %d, %q: %w", rows[i].Line, rows[i].ID, err)
		}
		delete(stored, rows[i].ID)
	}
	return nil
}

// legsBeside returns the notes of an id, and of all others in its event, if the folder has that.
func (w *Writer) legsBeside(id string) (map[string][]api.Leg, error) {
	event, err := (&folder.Records{Book: w.Book}).EventOf(id)
	if event == nil {
		return nil, err
	}
	return folder.Legs(event), nil
}

// openLegs returns the notes of each id in a transition that is not known to be committed. After a crash, that may be a lost one. It runs in the loop.
func (w *Writer) openLegs() map[string][]api.Leg {
	legs := map[string][]api.Leg{}
	for _, t := range w.Core.Pipeline() {
		maps.Copy(legs, folder.Legs(pendingOf(t).Event))
	}
	return legs
}

// checkUndelivered returns ErrDelivered if the operators have any of the notes, or its recipient has consumed it.
func (w *Writer) checkUndelivered(legs []api.Leg, asked time.Time) error {
	c := w.Client
	for _, leg := range legs {
		err := w.repeats.searches.Confirm(c.Pool.Life(), c, api.Payer{Chain: w.Key.Address(), Number: leg.Number}, tracing.Delivery{Note: leg.NoteID, Mailboxes: []format.Address{leg.Via}}, asked)
		if err == nil {
			return ErrDelivered
		} else if !errors.Is(err, tracing.ErrLostNote) {
			return err
		}
	}
	return nil
}
