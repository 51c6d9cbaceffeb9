package booking

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/wire"
)

// Extract takes out the opened notes that may pass the others.
func (a *Arrivals) Extract(passes func(*api.Incoming) bool) *Arrivals {
	count := 0
	for i := range a.Opened {
		if passes(&a.Opened[i]) {
			count++
		}
	}
	if count == 0 {
		return new(Arrivals)
	}
	taken, left := arrivalsFor(count), arrivalsFor(len(a.Opened)-count)
	for i := range a.Opened {
		to := left
		if passes(&a.Opened[i]) {
			to = taken
		}
		to.append(a, i, i+1)
	}
	a.Sealed, a.Opened, a.places, a.sizes = left.Sealed, left.Opened, left.places, left.sizes
	return taken
}

func arrivalsFor(notes int) *Arrivals { return &Arrivals{Opened: make([]api.Incoming, 0, notes)} }

// Then joins the opened notes of the next page to these, which may be nil.
func (a *Arrivals) Then(next *Arrivals) *Arrivals {
	if a == nil {
		return next
	}
	a.append(next, 0, len(next.Opened))
	a.Last, a.Whole = a.Last || next.Last, a.Last && a.Whole || next.Last && next.Whole
	return a
}

func (a *Arrivals) append(other *Arrivals, from, to int) {
	a.Sealed, a.Opened = append(a.Sealed, other.Sealed[from:to]...), append(a.Opened, other.Opened[from:to]...)
	a.places, a.sizes = append(a.places, other.places[from:to]...), append(a.sizes, other.sizes[from:to]...)
}

// Bytes is the size of the notes in their pages.
func (a *Arrivals) Bytes() (bytes int) {
	for _, size := range a.sizes {
		bytes += size
	}
	return bytes
}

// passing is the intake's state while a second reader brings it notes that may pass the others.
type passing struct {
	open  bool
	floor uint64        // Intake.Floor for that reader, whose page may be on its way while the first one's are sifted
	owed  int           // notes to take before any more may pass
	turn  chan struct{} // tells of a take
}

// BeginPassing lets one such reader in.
func (in *Intake) BeginPassing() (end func()) {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	in.passing = passing{open: true, floor: in.Floor, turn: make(chan struct{}, 1)}
	return func() {
		in.Mu.Lock()
		defer in.Mu.Unlock()
		in.passing = passing{}
	}
}

// PassingFloor returns the least Number that its next page may have.
func (in *Intake) PassingFloor() uint64 {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	return in.passing.floor
}

// SiftPassing is Sift for that reader.
func (in *Intake) SiftPassing(pass context.Context, page *wire.Page) *Arrivals {
	in.Mu.Lock()
	defer in.Mu.Unlock()
	for _, s := range in.Spent {
		if s.Number <= page.Number {
			in.passing.floor = max(in.passing.floor, s.Number)
		}
	}
	return in.sift(pass, page)
}

// PushAhead is Push to the front of the queue. It first waits until as many others have been taken as last passed, so none starves.
func (in *Intake) PushAhead(ctx, pass context.Context, a *Arrivals) {
	for ctx.Err() == nil {
		in.Mu.Lock()
		due, turn := in.passing.owed <= 0 || in.Count == 0, in.passing.turn
		in.Mu.Unlock()
		if due {
			break
		}
		select {
		case <-turn:
		case <-ctx.Done():
		}
	}
	in.push(pass, a, func() {
		in.Queue, in.urgent, in.passing.owed = slices.Insert(in.Queue, 0, a), true, 2*len(a.Opened)
	})
}

func (p *passing) took(notes int) {
	p.owed -= notes
	select {
	case p.turn <- struct{}{}:
	default:
	}
}
