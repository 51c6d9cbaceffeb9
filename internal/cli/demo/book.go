package demo

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A book records what the clients saw of each note.
type book struct {
	mu         sync.Mutex
	unanswered int
	outcomes   []client.Result
	consumed   map[client.NoteID]int // how many times
	passedOn   int                   // wallets' payments, by the desk that owed the money
	sentBack   int
	recent     window
	failure    error
}

func newBook() *book {
	return &book{consumed: map[client.NoteID]int{}, recent: window{from: time.Now()}}
}

func (b *book) offer(notes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unanswered += notes
}

func (b *book) answered(result client.Result, due time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unanswered--
	b.outcomes = append(b.outcomes, client.Result{Outcome: result.Outcome, NoteID: result.NoteID})
	if result.Outcome == client.Saved {
		b.recent.acks = append(b.recent.acks, time.Since(due))
	}
}

func (b *book) committed(event *client.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, note := range event.Received {
		b.consumed[note.ID]++
		if note.PassedOn() {
			b.passedOn++
		} else if note.Returned {
			b.sentBack++
		}
	}
	// No caller waits for these notes, and each must be consumed once all the same.
	for _, out := range event.Relayed {
		b.outcomes = append(b.outcomes, client.Result{Outcome: client.Saved, NoteID: out.NoteID})
	}
	for _, paid := range event.Paid {
		for _, part := range paid.Parts {
			if part.NoteID != paid.NoteID {
				b.outcomes = append(b.outcomes, client.Result{Outcome: client.Saved, NoteID: part.NoteID})
			}
		}
	}
}

func (b *book) fail(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failure = errors.Join(b.failure, err)
}

// forget empties the book, which is no longer checked, and returns any client's failure.
func (b *book) forget() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.outcomes, b.recent.acks = nil, nil
	clear(b.consumed)
	return b.failure
}

// totals is the book added up.
type totals struct {
	Summary
	unanswered         int
	waiting            int // saved, and not yet consumed
	passedOn, sentBack int
	failure            error // a client that stopped, or a broken promise
}

func (b *book) totals() totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := totals{Summary: Summary{Consumed: len(b.consumed)}, unanswered: b.unanswered, passedOn: b.passedOn, sentBack: b.sentBack, failure: b.failure}
	for _, result := range b.outcomes {
		times, allowed := b.consumed[result.NoteID], 1
		switch result.Outcome {
		case client.Saved:
			t.Saved++
			t.waiting += max(0, 1-times)
		case client.Refused:
			t.Refused++
			allowed = 0
		default:
			t.InDoubt++
		}
		if times > allowed {
			t.failure = fmt.Errorf("note %v was %v, and consumed %d times", result.NoteID, result.Outcome, times)
		}
	}
	return t
}

// A window holds how long each note took to be saved, over some time.
type window struct {
	from, to time.Time
	acks     []time.Duration
}

// takeRecent ends the current window, and returns it sorted.
func (b *book) takeRecent() window {
	b.mu.Lock()
	defer b.mu.Unlock()
	ended := b.recent
	ended.to = time.Now()
	b.recent = window{from: ended.to}
	slices.Sort(ended.acks)
	return ended
}

func (w window) rate() int { return int(float64(len(w.acks)) / w.to.Sub(w.from).Seconds()) }

func (w window) percentile(p int) string {
	if len(w.acks) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f ms", w.acks[len(w.acks)*p/100].Seconds()*1000)
}
