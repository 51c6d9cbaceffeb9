package booking

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A note weighs its content and noteWeight. The intake pauses the mailbox at intakeWeight.
const (
	NoteWeight   = 512
	IntakeWeight = 8 << 20
)

// An Intake carries notes from the mailbox to the loop, and lets each id through once.
type Intake struct {
	Mu     sync.Mutex
	Pass   context.Context // ends when the mailbox must be read again from the front
	Cancel context.CancelFunc
	Room   chan struct{}

	Seen  map[format.NoteID]struct{} // on their way, in the pipeline, or in spent
	Spent []SpentIDs                 // committed, but a page may still hold them
	Floor uint64                     // ids consumed up to this transition are not in seen

	Queue  []*Arrivals
	Count  int
	Aside  int  // how many more wait for an answer
	Weight int  // of both
	urgent bool // someone waits for the queue to empty

	Postponed   bool        // this pass has left out a note that a later one may take
	Unanswered  error       // the outage for which it did, if that is why
	ReadThrough bool        // it has been to the mailbox's end
	ReadAll     bool        // and has passed over nothing
	Retry       *time.Timer // ends it

	passing passing
	pages   uint64 // sifted so far
}

type SpentIDs struct {
	Number uint64
	Ids    []format.NoteID
}

// Arrivals are one page's new notes.
type Arrivals struct {
	Sealed []*format.Note
	places []place
	sizes  []int // each note's bytes, with a share of those in its run that are not new
	Opened []api.Incoming
	Last   bool // no backlog was behind them
	Whole  bool // no old note is still to come

	Awaited bool // customers may be waiting for them, so opening them gives way to nothing
	Backlog bool // they are a page of one, and need not wait for more to share their transition

	// For an Usher.
	From    wire.Cursor // that fetched them
	Partial bool        // their pass goes on
	mixed   bool        // as in a wire.Page
}

// A place is where a page showed a note. Pages show different parts of a run, so only one page's indexes compare.
type place struct {
	format.Position
	page  uint64
	index int
}

// follows reports whether p is known to come later in the same run.
func (p place) follows(last place) bool {
	return p.Position == last.Position && p.page == last.page && p.index > last.index
}

// Leave takes out a note, which goes on waiting in the mailbox.
func (a *Arrivals) Leave(i int) {
	a.places, a.sizes = slices.Delete(a.places, i, i+1), slices.Delete(a.sizes, i, i+1)
	if a.Opened == nil {
		a.Sealed = slices.Delete(a.Sealed, i, i+1)
	} else {
		a.Opened = slices.Delete(a.Opened, i, i+1)
	}
}

func (in *Intake) CurrentPass() context.Context {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.Pass
}

// AwaitRoom waits until another page fits, and returns the least Number that it may have.
func (in *Intake) AwaitRoom(ctx context.Context) (floor uint64) {
	for {
		in.Mu.Lock()
		full, floor, room := in.Weight >= IntakeWeight, in.Floor, in.Room
		in.Mu.Unlock()
		if !full || ctx.Err() != nil {
			return floor
		}
		select {
		case <-room:
		case <-ctx.Done():
		}
	}
}

// Sift returns a page's new notes, which the caller must push.
func (in *Intake) Sift(pass context.Context, page *wire.Page) *Arrivals {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	known := page.Number // to every page that is still to come
	if in.passing.open {
		known = min(known, in.passing.floor)
	}
	for ; pass == in.Pass && len(in.Spent) > 0 && in.Spent[0].Number <= known; in.Spent = slices.Delete(in.Spent, 0, 1) {
		in.Floor = max(in.Floor, in.Spent[0].Number)
		for _, id := range in.Spent[0].Ids {
			delete(in.Seen, id)
		}
	}
	return in.sift(pass, page)
}

func (in *Intake) sift(pass context.Context, page *wire.Page) *Arrivals {
	if pass != in.Pass {
		return new(Arrivals)
	}
	total := 0
	for i := range page.Runs {
		total += len(page.Runs[i].Notes)
	}
	a := &Arrivals{Sealed: make([]*format.Note, 0, total), places: make([]place, 0, total), mixed: page.Mixed}
	in.pages++
	fresh := make([][]int, len(page.Runs))
	mailbox.Unseen(page, in.Seen, func(run int, note *format.Note) {
		a.places = append(a.places, place{page.Runs[run].Position, in.pages, len(a.Sealed)})
		a.Sealed = append(a.Sealed, note)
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

// Push queues the notes that need not wait.
func (in *Intake) Push(pass context.Context, a *Arrivals) {
	in.push(pass, a, func() { in.Queue = append(in.Queue, a) })
}

func (in *Intake) push(pass context.Context, a *Arrivals, enqueue func()) {
	var postponed bool
	var unanswered error
	for i := len(a.Opened) - 1; i >= 0; i-- {
		if api.BookingOf(&a.Opened[i]).Postponed {
			postponed, unanswered = true, cmp.Or(unanswered, api.BookingOf(&a.Opened[i]).Unanswered)
			a.Leave(i)
		}
	}
	weight := weigh(a.Opened)
	in.Mu.Lock()
	defer in.Mu.Unlock()
	if pass != in.Pass {
		return
	}
	if len(a.Opened) > 0 {
		enqueue()
		in.Count, in.Weight, in.urgent = in.Count+len(a.Opened), in.Weight+weight, in.urgent || a.Backlog
	}
	in.Postponed, in.Unanswered, in.ReadThrough = in.Postponed || postponed, cmp.Or(in.Unanswered, unanswered), in.ReadThrough || a.Last
	in.ReadAll = in.ReadAll || a.Last && a.Whole
}

// OfferAgain puts notes that waited aside at the front. If their question has failed, they wait in the mailbox instead.
func (in *Intake) OfferAgain(pass context.Context, a *Arrivals, err error) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	if pass != in.Pass {
		return
	}
	in.Aside -= len(a.Opened)
	if err == nil {
		in.Queue, in.Count, in.urgent = slices.Insert(in.Queue, 0, a), in.Count+len(a.Opened), true
		return
	}
	in.Postponed, in.Weight = true, in.Weight-weigh(a.Opened)
	if api.Passing(err) || errors.Is(err, api.ErrUnreconciled) {
		in.Unanswered = err
	}
	in.madeRoom()
}

func (in *Intake) madeRoom() {
	select {
	case in.Room <- struct{}{}:
	default:
	}
}

// Unbooked reports whether any note of this pass is yet to be offered to a draft, and the outage for which one was left out.
func (in *Intake) Unbooked() (some bool, unanswered error) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.Count+in.Aside > 0, in.Unanswered
}

// IsEmptied reports whether this pass has been to the mailbox's end, and all that it found has been offered to a draft.
func (in *Intake) IsEmptied() bool {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.ReadAll && in.Count+in.Aside == 0
}

func weigh(notes []api.Incoming) (weight int) {
	for i := range notes {
		weight += NoteWeight + api.BookingOf(&notes[i]).Held
	}
	return weight
}

func (in *Intake) Hurry() {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	in.urgent = in.Count > 0
}

// Waiting reports whether notes wait, and whether there is no point in waiting for more.
func (in *Intake) Waiting(limit int) (waiting, urgent bool) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.Count > 0, in.urgent || in.Count >= limit || in.Weight >= IntakeWeight
}

// WaitingCount returns how many notes wait.
func (in *Intake) WaitingCount() int {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.Count
}

// A taking is what one draft has taken from the intake.
type taking struct {
	Sources []format.Source
	Sizes   []int
	Weight  int
	Asides  map[money.Need]*Aside
	last    place
}

// Take offers up to limit notes to consume, in order, and removes them until one has no room.
func (in *Intake) Take(limit int, consume func(*api.Incoming) money.Verdict) (t taking) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	for ; len(in.Queue) > 0 && limit > 0; limit-- {
		a := in.Queue[0]
		heft := weigh(a.Opened[:1])
		verdict := consume(&a.Opened[0])
		if verdict.Outcome == money.NoRoom {
			in.urgent = true // the transition is full, so the next need not wait to fill
			break
		}
		if verdict.Done() {
			t.add(a.places[0], a.sizes[0], heft)
		} else {
			t.setAside(a, verdict.Need)
			in.Aside++
		}
		in.Count--
		a.Opened, a.places, a.sizes = a.Opened[1:], a.places[1:], a.sizes[1:]
		if len(a.Opened) == 0 {
			in.Queue = slices.Delete(in.Queue, 0, 1)
		}
	}
	in.Weight, in.urgent = in.Weight-t.Weight, in.urgent && in.Count > 0
	in.passing.took(len(t.Sizes))
	in.madeRoom()
	return t
}

// add lists a note. A source's notes are in their run's order, so a run is named again for a note that was passed.
func (t *taking) add(at place, size, weight int) {
	if !at.follows(t.last) {
		t.Sources = append(t.Sources, format.Source{Position: at.Position})
	}
	t.last = at
	t.Sources[len(t.Sources)-1].Count++
	t.Sizes, t.Weight = append(t.Sizes, size), t.Weight+weight
}

// setAside has the first of some notes wait for an answer.
func (t *taking) setAside(a *Arrivals, need money.Need) {
	question := need
	if need.Question == money.Archived { // one search finds all the keys
		question.Key = ""
	}
	if t.Asides == nil {
		t.Asides = map[money.Need]*Aside{}
	}
	s := cmp.Or(t.Asides[question], new(Aside))
	s.Add(a, 0, need)
	t.Asides[question] = s
}

// Committed keeps ids out until a page shows that its operator knows of this transition.
func (in *Intake) Committed(number uint64, ids []format.NoteID) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	if len(ids) > 0 {
		in.Spent = append(in.Spent, SpentIDs{number, ids})
	}
}
