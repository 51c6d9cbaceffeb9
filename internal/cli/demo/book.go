package demo

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A book records what the clients saw of each deposit and payment.
type book struct {
	mu         sync.Mutex
	unanswered int
	outcomes   []outcome
	consumed   map[name]int // how many times
	purchases  int
	sentBack   int
	cameBack   int
	trades     int
	sold       uint64 // by those
	recent     window
	failure    error
}

// A name is what both ends call a payment. One that passes a teller is two notes, which share a Ref.
type name struct {
	ref  client.Ref
	note client.NoteID
}

func nameOf(ref client.Ref, note client.NoteID) name {
	if ref == (client.Ref{}) {
		return name{note: note}
	}
	return name{ref: ref}
}

type outcome struct {
	client.Outcome
	of name
}

func newBook() *book {
	return &book{consumed: map[name]int{}, recent: window{from: time.Now()}}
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
	b.outcomes = append(b.outcomes, outcome{result.Outcome, nameOf(result.Ref, result.NoteID)})
	if result.Outcome == client.Saved {
		b.recent.acks = append(b.recent.acks, time.Since(due))
	}
}

func (b *book) committed(event *client.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, note := range event.Received {
		switch {
		case note.Kind == client.KindReturn:
			b.cameBack++
			continue
		case note.Kind == client.KindOffers:
			continue
		case note.Kind == client.KindFill: // the taker's payment has arrived
			b.trades, b.sold, note.Ref = b.trades+1, b.sold+note.Trade.Amount, note.Trade.Ref
		case note.Kind == client.KindAdvice && note.Discarded != "": // it tells of no credit
			continue
		case note.Returned:
			b.sentBack++
		case note.Kind == client.KindTransfer && note.For != nil:
			b.purchases++
		}
		b.consumed[nameOf(note.Ref, note.ID)]++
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
	unanswered          int
	waiting             int // saved, and not yet consumed
	purchases, sentBack int
	trades              int
	sold                uint64
	failure             error // a client that stopped, or a broken promise
}

func (b *book) totals() totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := totals{Summary: Summary{Consumed: len(b.consumed)}, unanswered: b.unanswered, purchases: b.purchases, sentBack: b.sentBack, failure: b.failure}
	t.trades, t.sold = b.trades, b.sold
	t.waiting = max(0, b.sentBack-b.cameBack)
	for _, result := range b.outcomes {
		times, allowed := b.consumed[result.of], 1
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
			t.failure = fmt.Errorf("payment %v was %v, and consumed %d times", result.of, result.Outcome, times)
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
