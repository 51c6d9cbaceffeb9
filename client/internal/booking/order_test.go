package booking

import (
	"testing"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

func TestOnlyTheNotesOfAMixedPageMayBeEarly(t *testing.T) {
	for _, mixed := range []bool{false, true} {
		in, take := &Intake{Pass: t.Context(), Seen: map[format.NoteID]struct{}{}}, &money.Note{Slip: new(slip.Take)}
		a := in.Sift(in.Pass, &wire.Page{Runs: []format.Run{{Notes: make([]format.Note, 1)}}, Mixed: mixed})
		a.Opened = make([]api.Incoming, 1)
		api.BookingOf(&a.Opened[0]).Opened = take
		(&Usher{Intake: in, Pass: in.Pass}).Admit(a)
		if take.MayBeEarly != mixed {
			t.Errorf("on a page with Mixed %t, the take has MayBeEarly %t", mixed, take.MayBeEarly)
		}
	}
}
