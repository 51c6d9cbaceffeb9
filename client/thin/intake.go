package thin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// retryAfter is the pause before a follower reads again after an outage.
const retryAfter = 100 * time.Millisecond

// An intake has the notes that a writer has fetched.
// A pass reads the mailbox from the front, and a new claim or a dropped transition ends it.
type intake struct {
	pass   context.Context
	cancel context.CancelFunc

	queue  []arrival // in no transition yet
	weight int       // of those
	// seen has the notes that are queued, in flight, or consumed by a transition that a page may not know of yet.
	seen  map[format.NoteID]struct{}
	spent []spending
	floor uint64 // every page must know of the chain up to here
}

type arrival struct {
	format.Position
	*format.Note
}

// A spending is the notes that a committed transition has consumed.
type spending struct {
	number uint64
	ids    []format.NoteID
}

func (in *intake) endPass() {
	if in.cancel != nil {
		in.cancel()
	}
}

func (w host) restartIntake() {
	w.intake.endPass()
	w.intake = intake{seen: map[format.NoteID]struct{}{}, floor: w.Head().Number}
	w.intake.pass, w.intake.cancel = context.WithCancel(context.Background())
	for _, t := range w.core.Pipeline() {
		for _, id := range t.Signed.Consumed {
			w.intake.seen[id] = struct{}{}
		}
	}
}

func (in *intake) committed(t *format.Transition) {
	if len(t.Consumed) > 0 {
		in.spent = append(in.spent, spending{t.Number, t.Consumed})
	}
}

// take queues a page's new notes, and counts them.
func (in *intake) take(page *wire.Page) int {
	for ; len(in.spent) > 0 && in.spent[0].number <= page.Number; in.spent = slices.Delete(in.spent, 0, 1) {
		in.floor = max(in.floor, in.spent[0].number)
		for _, id := range in.spent[0].ids {
			delete(in.seen, id)
		}
	}
	before := len(in.queue)
	mailbox.Unseen(page, in.seen, func(run int, n *format.Note) {
		in.queue, in.weight = append(in.queue, arrival{page.Runs[run].Position, n}), in.weight+n.Size()
	})
	return len(in.queue) - before
}

// held counts the notes that were fetched, and are not committed.
func (in *intake) held() int {
	held := len(in.seen)
	for _, s := range in.spent {
		held -= len(s.ids)
	}
	return held
}

// A reading says how a writer reads its mailbox.
type reading struct {
	follow  bool
	fetched *wire.Page // the whole mailbox, if the caller has just read it
	filter  func(*wire.Page)
}

// Follow consumes notes as they arrive, through any outage, until ctx ends or the writer stops.
func (w *Writer) Follow(ctx context.Context) error {
	w.turn(w.core.Claim)
	for {
		if err := w.receive(ctx, reading{follow: true}); !api.Passing(err) || !pause.For(ctx, retryAfter) {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// Receive consumes the notes that wait now, and returns once that is committed.
func (w *Writer) Receive(ctx context.Context) error { return w.receive(ctx, reading{}) }

func (w *Writer) receive(ctx context.Context, how reading) error {
	w.turn(w.core.Want)
	for ; ; how.fetched = nil {
		box := mailbox.NewReader(w.pool, w.chain.key)
		box.Fetched, box.Filter = how.fetched, how.filter
		var pass context.Context
		if err := w.await(ctx, func() bool {
			pass, box.Operator = w.intake.pass, w.core.Operator()
			return w.core.Writable()
		}); err != nil {
			return err
		}
		err := w.readPass(ctx, pass, box, how.follow)
		box.Close()
		if errors.Is(err, mailbox.ErrBehind) {
			w.turn(w.core.ClaimAgain)
		}
		if pass.Err() == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (w *Writer) readPass(ctx, pass context.Context, box *mailbox.Reader, follow bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(pass, cancel)()
	in := &w.intake
	for more := true; more; {
		var floor uint64
		if err := w.await(ctx, func() bool { floor = in.floor; return in.weight < booking.IntakeWeight }); err != nil {
			return err
		}
		began := time.Now()
		page, err := box.Next(ctx, follow, floor)
		if err != nil {
			return err
		}
		more, box.Leisurely = page.More || follow, follow && !w.chain.teller
		var found, held int
		w.turn(func() {
			if pass.Err() == nil {
				found = in.take(page)
			}
			if found > 0 {
				box.Found()
			}
			if !more {
				w.lastMade = time.Time{} // no further note is coming to share a transition
			}
			held = in.held()
		})
		if follow && !box.Behind && box.Whole {
			pause.For(ctx, partition.PollEvery(w.chain.teller, found, held, box.Gather())-time.Since(began))
		}
	}
	return w.await(ctx, func() bool { return len(in.queue)+len(w.core.Pipeline()) == 0 })
}
