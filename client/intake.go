package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A note weighs its content and noteWeight. The intake pauses the mailbox at intakeWeight.
const (
	noteWeight   = 512
	intakeWeight = 8 << 20
)

// An intake carries notes from the mailbox to the loop, and lets each id through once.
type intake struct {
	mu     sync.Mutex
	pass   context.Context // ends when the mailbox must be read again from the front
	cancel context.CancelFunc
	room   chan struct{}

	seen  map[NoteID]struct{} // on their way, in the pipeline, or in spent
	spent []spentIDs          // committed, but a page may still hold them
	floor uint64              // ids consumed up to this transition are not in seen

	queue  []*arrivals
	count  int
	aside  int  // how many more wait for an answer
	weight int  // of both
	urgent bool // someone waits for the queue to empty

	postponed   bool        // this pass has left out a note that a later one may take
	unanswered  error       // the outage for which it did, if that is why
	readThrough bool        // it has been to the mailbox's end
	readAll     bool        // and has passed over nothing
	retry       *time.Timer // ends it
}

type spentIDs struct {
	number uint64
	ids    []NoteID
}

// arrivals are one page's new notes.
type arrivals struct {
	sealed []*Note
	places []format.Position
	sizes  []int // each note's bytes, with a share of those in its run that are not new
	opened []Incoming
	last   bool // no backlog was behind them
	whole  bool // no old note is still to come
}

// leave takes out a note, which goes on waiting in the mailbox.
func (a *arrivals) leave(i int) {
	a.places, a.sizes = slices.Delete(a.places, i, i+1), slices.Delete(a.sizes, i, i+1)
	if a.opened == nil {
		a.sealed = slices.Delete(a.sealed, i, i+1)
	} else {
		a.opened = slices.Delete(a.opened, i, i+1)
	}
}

// restartIntake forgets the notes that are in no transition, and has them fetched again.
func (w *Writer) restartIntake() {
	in := &w.intake
	head, _ := w.book.head()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.cancel != nil {
		in.cancel()
	} else {
		in.room = make(chan struct{}, 1)
	}
	in.pass, in.cancel = context.WithCancel(w.life)
	in.queue, in.count, in.weight, in.floor = nil, 0, 0, head.Number
	if in.retry != nil {
		in.retry.Stop()
	}
	in.seen, in.postponed, in.readThrough, in.readAll, in.retry = map[NoteID]struct{}{}, false, false, false, nil
	in.aside, in.unanswered = 0, nil
	in.spent = slices.DeleteFunc(in.spent, func(s spentIDs) bool { return s.number <= in.floor })
	keep := func(ids []NoteID) {
		for _, id := range ids {
			in.seen[id] = struct{}{}
		}
	}
	for _, s := range in.spent {
		keep(s.ids)
	}
	for _, t := range w.core.Pipeline() {
		keep(t.Signed.Consumed)
	}
}

// retryPostponed has the mailbox read again, if a note could not be judged.
func (w *Writer) retryPostponed() {
	w.intake.mu.Lock()
	postponed := w.intake.postponed
	w.intake.mu.Unlock()
	if postponed {
		w.restartIntake()
	}
}

// retryPostponedLater plans that retry, once the pass has been to the mailbox's end. Any sooner, and postponed
// notes that take long to read would keep it from ever reaching those behind them.
func (w *Writer) retryPostponedLater() {
	in := &w.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.postponed && in.readThrough && in.retry == nil {
		in.retry = time.AfterFunc(postponeFor, func() { w.post(w.retryPostponed) })
	}
}

func (in *intake) currentPass() context.Context {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.pass
}

// awaitRoom waits until another page fits, and returns the least Number that it may have.
func (in *intake) awaitRoom(ctx context.Context) (floor uint64) {
	for {
		in.mu.Lock()
		full, floor, room := in.weight >= intakeWeight, in.floor, in.room
		in.mu.Unlock()
		if !full || ctx.Err() != nil {
			return floor
		}
		select {
		case <-room:
		case <-ctx.Done():
		}
	}
}

// sift returns a page's new notes, which the caller must push.
func (in *intake) sift(pass context.Context, page *wire.Page) *arrivals {
	total := 0
	for i := range page.Runs {
		total += len(page.Runs[i].Notes)
	}
	a := &arrivals{sealed: make([]*Note, 0, total), places: make([]format.Position, 0, total)}
	in.mu.Lock()
	defer in.mu.Unlock()
	if pass != in.pass {
		return a
	}
	for ; len(in.spent) > 0 && in.spent[0].number <= page.Number; in.spent = slices.Delete(in.spent, 0, 1) {
		in.floor = max(in.floor, in.spent[0].number)
		for _, id := range in.spent[0].ids {
			delete(in.seen, id)
		}
	}
	fresh := make([][]int, len(page.Runs))
	mailbox.Unseen(page, in.seen, func(run int, note *Note) {
		a.sealed, a.places = append(a.sealed, note), append(a.places, page.Runs[run].Position)
		fresh[run] = append(fresh[run], note.Size())
	})
	for run, sizes := range fresh {
		others := page.Runs[run].Size()
		for _, size := range sizes {
			others -= size
		}
		for _, size := range sizes {
			a.sizes = append(a.sizes, size+others/len(sizes))
		}
	}
	return a
}

// push queues the notes that need not wait.
func (in *intake) push(pass context.Context, a *arrivals) {
	var postponed bool
	var unanswered error
	for i := len(a.opened) - 1; i >= 0; i-- {
		if a.opened[i].postponed {
			postponed, unanswered = true, cmp.Or(unanswered, a.opened[i].unanswered)
			a.leave(i)
		}
	}
	weight := weigh(a.opened)
	in.mu.Lock()
	defer in.mu.Unlock()
	if pass != in.pass {
		return
	}
	if len(a.opened) > 0 {
		in.queue, in.count, in.weight = append(in.queue, a), in.count+len(a.opened), in.weight+weight
	}
	in.postponed, in.unanswered, in.readThrough = in.postponed || postponed, cmp.Or(in.unanswered, unanswered), in.readThrough || a.last
	in.readAll = in.readAll || a.last && a.whole
}

// offerAgain puts notes that waited aside at the front. If their question has failed, they wait in the mailbox instead.
func (in *intake) offerAgain(pass context.Context, a *arrivals, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if pass != in.pass {
		return
	}
	in.aside -= len(a.opened)
	if err == nil {
		in.queue, in.count, in.urgent = slices.Insert(in.queue, 0, a), in.count+len(a.opened), true
		return
	}
	in.postponed, in.weight = true, in.weight-weigh(a.opened)
	if passing(err) {
		in.unanswered = err
	}
	in.madeRoom()
}

func (in *intake) madeRoom() {
	select {
	case in.room <- struct{}{}:
	default:
	}
}

// unbooked reports whether any note of this pass is yet to be offered to a draft, and the outage for which one was left out.
func (in *intake) unbooked() (some bool, unanswered error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.count+in.aside > 0, in.unanswered
}

// isEmptied reports whether this pass has been to the mailbox's end, and all that it found has been offered to a draft.
func (in *intake) isEmptied() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.readAll && in.count+in.aside == 0
}

func weigh(notes []Incoming) (weight int) {
	for i := range notes {
		weight += noteWeight + notes[i].held
	}
	return weight
}

func (in *intake) hurry() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.urgent = in.count > 0
}

// waiting reports whether notes wait, and whether there is no point in waiting for more.
func (in *intake) waiting(limit int) (waiting, urgent bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.count > 0, in.urgent || in.count >= limit || in.weight >= intakeWeight
}

// waitingCount returns how many notes wait.
func (in *intake) waitingCount() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.count
}

// A taking is what one draft has taken from the intake.
type taking struct {
	sources []format.Source
	sizes   []int
	weight  int
	asides  map[money.Need]*aside
}

// take offers up to limit notes to consume, in order, and removes them until one has no room.
func (in *intake) take(limit int, consume func(*Incoming) money.Verdict) (t taking) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for ; len(in.queue) > 0 && limit > 0; limit-- {
		a := in.queue[0]
		heft := weigh(a.opened[:1])
		verdict := consume(&a.opened[0])
		if verdict.Outcome == money.NoRoom {
			in.urgent = true // the transition is full, so the next need not wait to fill
			break
		}
		if verdict.Done() {
			t.add(a.places[0], a.sizes[0], heft)
		} else {
			t.setAside(a, verdict.Need)
			in.aside++
		}
		in.count--
		a.opened, a.places, a.sizes = a.opened[1:], a.places[1:], a.sizes[1:]
		if len(a.opened) == 0 {
			in.queue = slices.Delete(in.queue, 0, 1)
		}
	}
	in.weight, in.urgent = in.weight-t.weight, in.urgent && in.count > 0
	in.madeRoom()
	return t
}

func (t *taking) add(place format.Position, size, weight int) {
	if len(t.sources) == 0 || t.sources[len(t.sources)-1].Position != place {
		t.sources = append(t.sources, format.Source{Position: place})
	}
	t.sources[len(t.sources)-1].Count++
	t.sizes, t.weight = append(t.sizes, size), t.weight+weight
}

// setAside has the first of some notes wait for an answer.
func (t *taking) setAside(a *arrivals, need money.Need) {
	question := need
	if need.Question == money.Archived { // one search finds all the keys
		question.Key = ""
	}
	if t.asides == nil {
		t.asides = map[money.Need]*aside{}
	}
	s := cmp.Or(t.asides[question], new(aside))
	s.add(a, 0, need)
	t.asides[question] = s
}

// committed keeps ids out until a page shows that its operator knows of this transition.
func (in *intake) committed(number uint64, ids []NoteID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(ids) > 0 {
		in.spent = append(in.spent, spentIDs{number, ids})
	}
}
