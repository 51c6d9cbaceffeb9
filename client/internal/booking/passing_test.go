package booking

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

func newIntake(ctx context.Context) *Intake {
	return &Intake{Pass: ctx, Seen: map[format.NoteID]struct{}{}, Room: make(chan struct{}, 1)}
}

func pageOf(number uint64, ids ...byte) *wire.Page {
	page := &wire.Page{Number: number, Runs: make([]format.Run, 1)}
	for _, id := range ids {
		page.Runs[0].Notes = append(page.Runs[0].Notes, format.Note{ID: format.NoteID{id}})
	}
	return page
}

func opened(a *Arrivals) *Arrivals {
	for _, note := range a.Sealed {
		a.Opened = append(a.Opened, api.Incoming{ID: note.ID})
	}
	return a
}

func TestAnIDIsKeptOutUntilBothReadersKnowThatItIsConsumed(t *testing.T) {
	ctx := t.Context()
	in := newIntake(ctx)
	in.BeginPassing()
	in.Sift(ctx, pageOf(0, 1))
	in.Committed(1, []format.NoteID{{1}})
	in.Sift(ctx, pageOf(1))
	if a := in.SiftPassing(ctx, pageOf(0, 1)); len(a.Sealed) > 0 {
		t.Error("the second reader's older page brought it again")
	}
	in.SiftPassing(ctx, pageOf(1))
	in.Sift(ctx, pageOf(1))
	if len(in.Seen) > 0 || in.PassingFloor() != 1 {
		t.Errorf("it remembers %d ids, and the second reader's floor is %d", len(in.Seen), in.PassingFloor())
	}
}

func TestNotesThatPassLeaveHalfThePlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		in := newIntake(ctx)
		in.BeginPassing()
		in.Push(ctx, opened(in.Sift(ctx, pageOf(0, 1, 2, 3, 4))))
		go func() {
			for id := byte(10); id < 16; id += 2 {
				in.PushAhead(ctx, ctx, opened(in.SiftPassing(ctx, pageOf(0, id, id+1))))
			}
		}()
		var order []byte
		for range 10 {
			synctest.Wait()
			in.Take(1, func(note *api.Incoming) money.Verdict {
				order = append(order, note.ID[0])
				return money.Verdict{}
			})
		}
		if want := []byte{10, 11, 1, 2, 12, 13, 3, 4, 14, 15}; !slices.Equal(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}
