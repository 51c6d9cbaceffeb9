// Package figures turns what a benchmark's clients saw into its counts, rates and latencies.
package figures

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// A Timing is one note that was offered while the clock ran.
type Timing struct {
	Due, End history.Time
	ID       history.ID
	Lag      uint32 // microseconds from Due until the client library had the note
	Payer    int16  // the desk that paid it, -1 for a direct note, or PaidByWallet
	Desk     int16  // the recipient, CollectingWallet, or -1 for any other wallet
	Outcome  history.Outcome
}

// PaidByWallet is the Payer of a payment from a wallet's chain.
const PaidByWallet = -2

// CollectingWallet is the Desk of a note to a wallet that will come online for it.
const CollectingWallet = -2

// A Desk is what the figures need to know of a desk.
type Desk struct {
	Party  history.Party
	Absent []history.Span
	Remote bool // another load process runs it
}

// A Run is a finished run.
type Run struct {
	Clock     history.Span
	Desks     []Desk
	Timings   *history.Table[Timing]
	Record    *history.Record
	Purchases *history.Table[Purchase]
	Sightings *history.Table[Sighting]

	Abandoned          map[history.Step]bool // wallets' transitions whose writers the benchmark cut off or fenced
	WalletsFrom        history.Time          // when wallets begin to collect
	Collections, Polls *history.Table[Errand]
}

// Figures are those of a run's results that its clients can see. workloads/README.md defines each.
type Figures struct {
	Offered  int `json:"offered"`
	Acked    int `json:"acked"`
	Refused  int `json:"refused"`
	InDoubt  int `json:"in_doubt"`
	Consumed int `json:"consumed"`

	AckedPerS   float64 `json:"acked_per_s"`
	SettledPerS float64 `json:"settled_per_s"`

	Ack            Percentiles `json:"ack_ms"`
	Settle         Percentiles `json:"settle_ms"`
	WorstWindowP99 Millis      `json:"worst_window_ack_p99_ms"`
	LongestStall   Millis      `json:"longest_stall_ms"`
	RootLag        Percentiles `json:"root_lag_ms"`

	AckedWithin1s float64     `json:"acked_within_1s_share"`
	DirectAck     Percentiles `json:"direct_ack_ms"`
	PaymentAck    Percentiles `json:"payment_ack_ms"`
	DeskSettle    Percentiles `json:"desk_settle_ms"`
	WalletSettle  Percentiles `json:"wallet_settle_ms"`
	SendLag       Percentiles `json:"send_lag_ms"`
	Transitions   int         `json:"transitions"`

	Purchase         Percentiles `json:"purchase_ms"`
	WorstPurchaseP99 Millis      `json:"worst_window_purchase_p99_ms"`
	Verdict          Percentiles `json:"verdict_ms"`
	PurchaseSeries   []Point     `json:"purchase_series"`

	Trade         Percentiles `json:"trade_ms"`
	WorstTradeP99 Millis      `json:"worst_window_trade_p99_ms"`

	PaymentSeries     []Point `json:"payment_series"`
	BusiestChainStall Millis  `json:"busiest_chain_stall_ms"`

	Collections Errands `json:"collections"`
	Polls       Errands `json:"polls"`
}

// A Point holds the notes that were due in one stretch of the run.
type Point struct {
	At    float64 `json:"at_s"`
	Notes int     `json:"notes"`
	Saved int     `json:"saved"` // notes that were acknowledged in this stretch, whenever they were due
	P50   Millis  `json:"p50"`
	P99   Millis  `json:"p99"`
	Max   Millis  `json:"max"`
}

const (
	grain        = 250 * time.Millisecond // by which the window slides
	window       = 5 * time.Second
	windowGrains = int(window / grain)
	maxPoints    = 120
)

func grainsIn(clock history.Span) int { return int((clock.To.Sub(clock.From) + grain - 1) / grain) }

func grainOf(clock history.Span, t history.Time) int {
	return min(int(t.Sub(clock.From)/grain), grainsIn(clock)-1)
}

// StopAt leaves out what was due from this time on.
func (r *Run) StopAt(end history.Time) {
	r.Clock.To = end
	r.Timings = r.Timings.Where(func(t *Timing) bool { return t.Due < end })
	r.Purchases = r.Purchases.Where(func(p *Purchase) bool { return p.Due < end })
	wasDue := func(e *Errand) bool { return e.Due < end }
	r.Collections = r.Collections.Where(wasDue)
	r.Polls = r.Polls.Where(wasDue)
}

// Compute works out a run's figures, and the series of its ack times.
func (r *Run) Compute() (Figures, []Point) {
	var f Figures
	series := r.acks(&f)
	chains := r.indexChains()
	r.settles(&f, chains)
	r.purchases(&f)
	r.rootLag(&f, chains)
	r.stalls(&f, chains)
	f.Collections, f.Polls = sumUp(r.Collections), sumUp(r.Polls)
	return f, series
}

func (r *Run) perSecond(count int) float64 {
	return math.Round(10*float64(count)/r.Clock.To.Sub(r.Clock.From).Seconds()) / 10
}

func (r *Run) acks(f *Figures) []Point {
	grains := grainsIn(r.Clock)
	direct, paid, lag := make(samples, grains), make(samples, grains), make(samples, grains)
	var outcomes [3]int
	inTime, saved, savedPayments := 0, make([]int, grains), make([]int, grains)
	for t := range r.Timings.All() {
		outcomes[t.Outcome]++
		at, took := grainOf(r.Clock, t.Due), uint32(never)
		if t.Outcome == history.Saved {
			took = micros(t.End.Sub(t.Due))
			if t.End <= r.Clock.To {
				inTime++
				saved[grainOf(r.Clock, t.End)]++
				if t.Payer != -1 {
					savedPayments[grainOf(r.Clock, t.End)]++
				}
			}
		}
		lag[at] = append(lag[at], t.Lag)
		if t.Payer == -1 {
			direct[at] = append(direct[at], took)
		} else {
			paid[at] = append(paid[at], took)
		}
	}
	f.Offered, f.Acked, f.Refused, f.InDoubt = r.Timings.Len(), outcomes[history.Saved], outcomes[history.Refused], outcomes[history.InDoubt]
	f.AckedPerS = r.perSecond(inTime)
	f.DirectAck, f.PaymentAck, f.SendLag = direct.sorted().percentiles(), paid.sorted().percentiles(), lag.sorted().percentiles()

	during := func(from, count int) samples {
		to := min(from+count, grains)
		return append(append(samples{}, direct[from:to]...), paid[from:to]...)
	}
	all := during(0, grains)
	f.Ack = all.percentiles()
	f.AckedWithin1s = float64(all.upTo(micros(time.Second))) / float64(max(1, f.Offered))
	f.WorstWindowP99 = worstWindow(grains, during)
	f.PaymentSeries = series(grains, func(from, count int) samples { return paid[from:min(from+count, grains)] }, savedPayments)
	return series(grains, during, saved)
}

func worstWindow(grains int, during func(from, count int) samples) Millis {
	worst := Millis(math.NaN())
	for from := range max(1, grains-windowGrains+1) {
		if p99 := during(from, windowGrains).quantile(0.99); p99 > worst || math.IsNaN(float64(worst)) {
			worst = p99
		}
	}
	return worst
}

// series has a point for each second, or for as many as keep it short.
func series(grains int, during func(from, count int) samples, saved []int) (points []Point) {
	const second = int(time.Second / grain)
	width := second * ((grains + second*maxPoints - 1) / (second * maxPoints))
	for from := 0; from < grains; from += width {
		s := during(from, width)
		point := Point{At: float64(from / second), Notes: s.upTo(never), P50: s.quantile(0.5), P99: s.quantile(0.99), Max: s.quantile(1)}
		for _, count := range saved[from:min(from+width, grains)] {
			point.Saved += count
		}
		points = append(points, point)
	}
	return points
}
