package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A Soak fills a run with random faults, drawn from the workload's seed.
type Soak struct {
	MeanGap Seconds `json:"mean_gap_s"` // from the start of one fault to that of the next
}

const (
	soakStream = 1 << 63
	// Faults last for up to this many gaps, so they often overlap.
	soakOverlap = 2
)

// soakDraw draws the faults that begin at one moment.
type soakDraw struct {
	*rand.Rand
	w  *Workload
	at Seconds
}

// drawSoak deals from a shuffled deck, so that even a short soak has each kind of fault.
func (w *Workload) drawSoak() (events []Event) {
	d := &soakDraw{Rand: w.Rand(soakStream), w: w}
	deck := d.deck()
	for i := 0; ; i++ {
		if i%len(deck) == 0 {
			d.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
		}
		d.at = (d.at + w.Soak.MeanGap*Seconds(0.25+1.5*d.Float64())).rounded()
		if d.at >= w.Duration {
			return events
		}
		events = append(events, deck[i%len(deck)]()...)
	}
}

func (d *soakDraw) deck() []func() []Event {
	onNodes := func(do Action, set func(*Event)) func() []Event {
		return func() []Event {
			e := d.onOperator(do, d.IntN(d.w.Operators))
			if d.w.NodesPerOperator > 1 && d.IntN(2) == 0 {
				e.Node = new(d.IntN(d.w.NodesPerOperator))
			}
			set(&e)
			return []Event{e}
		}
	}
	plain := func(*Event) {}
	deck := []func() []Event{
		onNodes(Kill, plain), onNodes(Pause, plain), onNodes(Isolate, plain),
		onNodes(Kill, func(e *Event) { e.LoseUnsynced = true }),
		onNodes(Slow, func(e *Event) { e.DiskMiBPerS = float64(1 + d.IntN(8)) }),
		onNodes(Slow, func(e *Event) { e.LossPercent = float64(1 + d.IntN(10)) }),
		d.churn, d.noMajority, d.powerCut,
	}
	if d.w.Operators > 2 {
		deck = append(deck, onNodes(Wipe, plain), onNodes(Rollback, func(e *Event) { e.DiskAge = d.span() }))
	}
	for _, do := range []Action{DeskOffline, DeskCrash, DeskWipe, DeskTwin} {
		deck = append(deck, func() []Event {
			e := d.event(do)
			e.Desk = new(min(d.IntN(d.w.Desks), d.IntN(d.w.Desks)))
			return []Event{e}
		})
	}
	if !d.w.Opaque {
		deck = append(deck, func() []Event {
			e := d.event(TellerCrash)
			e.Teller = new(d.IntN(d.w.Tellers))
			return []Event{e}
		})
	}
	return deck
}

func (s Seconds) rounded() Seconds { return Seconds(math.Round(float64(s)*1000) / 1000) }

func (d *soakDraw) span() Seconds {
	return (d.w.Soak.MeanGap * Seconds(0.05+soakOverlap*d.Float64())).rounded()
}

func (d *soakDraw) event(do Action) Event {
	return Event{At: d.at, Do: do, For: new(d.span()), Drawn: true}
}

func (d *soakDraw) onOperator(do Action, operator int) Event {
	e := d.event(do)
	e.Operator = &operator
	return e
}

func (d *soakDraw) churn() []Event {
	e := d.event(Churn)
	e.NodesPerS = min(2, 0.1*float64(d.w.Operators*d.w.NodesPerOperator))
	return []Event{e}
}

func (d *soakDraw) noMajority() (events []Event) {
	ways := []Action{Kill, Pause, Isolate}
	for _, operator := range d.Perm(d.w.Operators)[:(d.w.Operators+1)/2] {
		events = append(events, d.onOperator(ways[d.IntN(len(ways))], operator))
	}
	return events
}

func (d *soakDraw) powerCut() []Event {
	events := slices.Repeat([]Event{d.event(Kill)}, d.w.Operators)
	for operator := range events {
		events[operator].Operator, events[operator].LoseUnsynced = &operator, true
	}
	return events
}
