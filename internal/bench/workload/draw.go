package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	drawStream = 1 << 62

	// A drawn run is calm, has a burst and its faults, and is calm again. So its last seconds show whether it recovered.
	drawnDuration = 24
	troubleFrom   = 2
	troubleUntil  = 12

	maxCalmBytesPerS = 25 << 20
)

// A drawer draws the parts of one workload.
type drawer struct{ *rand.Rand }

// Draw returns a random workload for five operators, of which at least three stay up and connected.
func Draw(seed uint64) *Workload {
	w := &Workload{Name: fmt.Sprint("drawn-", seed), Seed: seed, Duration: drawnDuration, Operators: 5, Wallets: 2_000_000}
	d := drawer{w.Rand(drawStream)}
	d.traffic(w)
	d.wallets(w)
	d.rates(w)
	if d.IntN(3) == 0 {
		w.OperatorRTT = d.distances(w.Operators)
	}
	w.NodesPerOperator = oneOf(d, 1, 1, 1, 2, 3)
	oneOf(d, d.loseSome, d.loseSome, d.ail, d.restartInTurn, d.slowEveryDisk)(w)
	if d.IntN(2) == 0 {
		e := d.event(oneOf(d, DeskOffline, DeskCrash, DeskWipe, DeskTwin))
		e.Desk = new(d.IntN(3))
		w.Events = append(w.Events, e)
	}
	return w
}

func oneOf[T any](d drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

// between draws a whole number whose logarithm is uniform.
func (d drawer) between(low, high float64) float64 {
	return math.Round(low * math.Pow(high/low, d.Float64()))
}

func (d drawer) traffic(w *Workload) {
	w.Desks = oneOf(d, 8, 60, 60, 60, 200)
	w.Mix = &Mix{WalletToDesk: d.between(5, 100), DeskToWallet: d.between(2, 100), DeskToDesk: d.between(1, 40)}
	w.DeskZipf = oneOf(d, 0, 0.8, 1.1, 1.5, 2)
	w.WalletZipf = oneOf(d, 0, 0.5, 0.9, 1.2)
	w.Opaque = d.IntN(3) == 0
	w.NotesPerRequest = oneOf(d, 1, 1, 1, 8, 128)
	w.DeskNotesPerRequest = oneOf(d, 1, 1, 50, 1000)
	w.DuplicateShare = oneOf(d, 0, 0.01, 0.2)
	w.Payloads = []Payload{{int(d.between(16, 1024)), 1000}, {int(d.between(1024, 8192)), d.between(1, 300)}}
	if d.IntN(3) == 0 {
		w.Payloads = append(w.Payloads, Payload{int(d.between(32<<10, maxPayload)), d.between(1, 20)})
	}
}

func (d drawer) wallets(w *Workload) {
	w.Connections = int(d.between(20, 6000))
	w.ReconnectsPerS = min(d.between(5, 1000), float64(w.Connections))
	w.PollsPerS = d.between(200, 30000)
	w.WalletCollectShare = oneOf(d, 0, 0.05, 0.3, 0.8)
	w.StalledReaders = oneOf(d, 0, 0, 0, 20)
	if d.IntN(4) == 0 {
		w.Retry = &Retry{AfterMS: d.between(100, 1000), Attempts: 10}
	}
}

// rates draws a calm rate that small nodes should hold, and a burst that they may not.
func (d drawer) rates(w *Workload) {
	var bytes, weight float64
	for _, p := range w.Payloads {
		bytes += float64(p.Bytes) * p.Weight
		weight += p.Weight
	}
	calm := math.Round(min(d.between(3000, 25000), maxCalmBytesPerS*weight/bytes))
	from := Seconds(troubleFrom + d.IntN(4))
	w.Rate = []Step{
		{NotesPerS: calm},
		{At: from, NotesPerS: calm * d.between(2, 8), HotDesk: d.IntN(w.Desks)},
		{At: from + Seconds(1+d.IntN(5)), NotesPerS: calm},
	}
}

// distances puts the operators at random points, up to about 100 ms apart.
func (d drawer) distances(operators int) (rtt [][]float64) {
	points := make([][2]float64, operators)
	for i := range points {
		points[i] = [2]float64{100 * d.Float64(), 50 * d.Float64()}
	}
	for _, a := range points {
		var row []float64
		for _, b := range points {
			row = append(row, math.Round(math.Hypot(a[0]-b[0], a[1]-b[1])))
		}
		rtt = append(rtt, row)
	}
	return rtt
}

func (d drawer) event(do Action) Event {
	at := troubleFrom + d.IntN(6)
	return Event{At: Seconds(at), Do: do, For: new(Seconds(1 + d.IntN(troubleUntil-at)))}
}

// fault draws an event on an operator, or on one of its nodes.
func (d drawer) fault(w *Workload, operator int, do Action) Event {
	e := d.event(do)
	e.Operator = &operator
	if w.NodesPerOperator > 1 && d.IntN(2) == 0 {
		e.Node = new(d.IntN(w.NodesPerOperator))
	}
	if do == Slow && d.IntN(2) == 0 {
		e.DiskMiBPerS = d.between(1, 20)
	} else if do == Slow {
		e.LossPercent = d.between(1, 20)
	}
	return e
}

// loseSome breaks a minority of the operators, or none.
func (d drawer) loseSome(w *Workload) {
	for _, operator := range d.Perm(w.Operators)[:d.IntN(3)] {
		w.Events = append(w.Events, d.fault(w, operator, oneOf(d, Kill, Pause, Isolate, Wipe, Slow)))
	}
}

// ail gives some operators a slow disk or a lossy link. It may take a healthy one away too, so that a majority needs them.
func (d drawer) ail(w *Workload) {
	operators := d.Perm(w.Operators)
	for _, operator := range operators[1:][:1+d.IntN(3)] {
		w.Events = append(w.Events, d.fault(w, operator, Slow))
	}
	if d.IntN(2) == 0 {
		w.Events = append(w.Events, d.fault(w, operators[0], oneOf(d, Kill, Pause, Isolate)))
	}
}

// restartInTurn restarts three or more operators, each after the one before is running again.
func (d drawer) restartInTurn(w *Workload) {
	operators := d.Perm(w.Operators)[:3+d.IntN(w.Operators-2)]
	gap := Seconds((troubleUntil - troubleFrom) / len(operators))
	for i, operator := range operators {
		away := gap * oneOf[Seconds](d, 0.125, 0.25, 0.5)
		w.Events = append(w.Events, Event{At: troubleFrom + Seconds(i)*gap, Do: Kill, Operator: &operator, For: &away})
	}
}

// slowEveryDisk makes the disks the whole network's limit for a while.
func (d drawer) slowEveryDisk(w *Workload) {
	e := d.event(Slow)
	e.DiskMiBPerS = d.between(4, 40)
	for operator := range w.Operators {
		e.Operator = &operator
		w.Events = append(w.Events, e)
	}
}
