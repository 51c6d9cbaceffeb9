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

// An operator looks for a source's notes in their run's order, and declines the transition if one is out of it.
func TestARunIsNamedAgainForANoteThatWasPassed(t *testing.T) {
	ctx := t.Context()
	isOdd := func(note *api.Incoming) bool { return note.ID[0]%2 == 1 }
	sift := func(in *Intake, ids ...byte) *Arrivals { return opened(in.Sift(ctx, pageOf(0, ids...))) }
	for name, test := range map[string]struct {
		fill func(*Intake)
		want [][]byte
	}{
		"none passes": {func(in *Intake) { in.Push(ctx, sift(in, 1, 2, 3)) }, [][]byte{{1, 2, 3}}},
		"within a page": {func(in *Intake) {
			a := sift(in, 1, 2, 3, 4)
			in.Push(ctx, a.Extract(isOdd))
			in.Push(ctx, a)
		}, [][]byte{{1, 3}, {2, 4}}},
		"by the second reader": {func(in *Intake) {
			in.BeginPassing()
			in.PushAhead(ctx, ctx, opened(in.SiftPassing(ctx, pageOf(0, 4))))
			in.Push(ctx, sift(in, 1, 2, 3, 4))
		}, [][]byte{{4}, {1, 2, 3}}},
		"by notes that waited aside": {func(in *Intake) {
			in.Push(ctx, sift(in, 1, 2, 3, 4))
			taken := in.Take(3, func(note *api.Incoming) money.Verdict {
				return money.Verdict{Outcome: money.Waits, Need: money.Need{Key: string(rune(note.ID[0] % 2))}}
			})
			for _, key := range []string{"\x00", "\x01"} {
				in.OfferAgain(ctx, &taken.Asides[money.Need{Key: key}].Arrivals, nil)
			}
		}, [][]byte{{1, 3}, {2, 4}}},
	} {
		in := newIntake(ctx)
		test.fill(in)
		var ids []byte
		taken := in.Take(9, func(note *api.Incoming) money.Verdict {
			ids = append(ids, note.ID[0])
			return money.Verdict{}
		})
		var got [][]byte
		for _, source := range taken.Sources {
			got, ids = append(got, ids[:source.Count]), ids[source.Count:]
		}
		if !slices.EqualFunc(got, test.want, slices.Equal) {
			t.Errorf("%s: the sources hold %v, want %v", name, got, test.want)
		}
	}
}

func TestAPageOfABacklogWaitsForNoMoreNotes(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		in := newIntake(t.Context())
		a := opened(in.Sift(in.Pass, pageOf(0, 1, 2)))
		a.Backlog = backlog
		in.Push(in.Pass, a)
		if _, urgent := in.Waiting(format.MaxConsumed); urgent != backlog {
			t.Errorf("with Backlog %v, urgent is %v", backlog, urgent)
		}
	}
}
