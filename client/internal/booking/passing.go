package booking

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/format/wire"
)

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
