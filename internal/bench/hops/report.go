package hops

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
)

// ways lists the legs of each kind of payment, and then its times from when it was due.
var ways = []struct {
	kind string
	due  Hop
	legs [][2]Hop
}{
	{"purchase", PurchaseDue, [][2]Hop{
		{PurchaseDue, Dialled}, {Dialled, Sent}, {Sent, Receipt}, {Receipt, TellerSigned}, {TellerSigned, TellerCommitted},
		{TellerCommitted, Verdict}, {TellerCommitted, ShopSigned}, {ShopSigned, ShopCommitted}, {ShopCommitted, Settled},
		{PurchaseDue, Receipt}, {PurchaseDue, Verdict}, {PurchaseDue, ShopCommitted}, {PurchaseDue, Settled},
	}},
	{"payout", PayoutDue, [][2]Hop{
		{PayoutDue, PayerSigned}, {PayerSigned, PayerCommitted}, {PayerCommitted, TellerSigned}, {TellerSigned, TellerCommitted},
		{TellerCommitted, Settled}, {PayoutDue, Settled},
	}},
	{"transfer", TransferDue, [][2]Hop{
		{TransferDue, PayerSigned}, {PayerSigned, PayerCommitted}, {PayerCommitted, ShopSigned}, {ShopSigned, ShopCommitted},
		{ShopCommitted, Settled}, {TransferDue, Settled},
	}},
}

// Trails hold when each payment first reached each hop. The zero value is empty.
type Trails struct {
	start    time.Time
	payments map[uint64]map[Hop]time.Time
}

// Read adds one load process's log.
func (t *Trails) Read(log io.Reader) error {
	if t.payments == nil {
		t.payments = map[uint64]map[Hop]time.Time{}
	}
	lines := bufio.NewScanner(log)
	for number := 1; lines.Scan(); number++ {
		var payment uint64
		var hop Hop
		var micros, where int64
		if _, err := fmt.Sscanf(lines.Text(), "%x %s %d %d", &payment, &hop, &micros, &where); err != nil {
			return fmt.Errorf("line %d is not one that 'bench --hops' writes", number)
		}
		t.add(payment, hop, time.UnixMicro(micros))
	}
	if lines.Err() == nil && t.start.IsZero() {
		return errors.New("it holds no run whose clock started")
	}
	return lines.Err()
}

func (t *Trails) add(payment uint64, hop Hop, at time.Time) {
	if hop == start {
		t.start = at
		return
	}
	if t.payments[payment] == nil {
		t.payments[payment] = map[Hop]time.Time{}
	}
	if first, again := t.payments[payment][hop]; !again || at.Before(first) {
		t.payments[payment][hop] = at
	}
}

// A Leg is the way from one hop to another. A payment that never reached the second is infinitely slow.
type Leg struct {
	Kind     string         `json:"kind"`
	From     Hop            `json:"from"`
	To       Hop            `json:"to"`
	Payments int            `json:"payments"`
	P50      figures.Millis `json:"p50"`
	P90      figures.Millis `json:"p90"`
	P99      figures.Millis `json:"p99"`
	Max      figures.Millis `json:"max"`
}

// Legs times the payments that were due in a stretch of the run's clock.
func (t *Trails) Legs(from, until time.Duration) (legs []Leg) {
	for _, way := range ways {
		var trails []map[Hop]time.Time
		for _, trail := range t.payments {
			if due, is := trail[way.due]; is && due.Sub(t.start) >= from && due.Sub(t.start) < until {
				trails = append(trails, trail)
			}
		}
		for _, leg := range way.legs {
			if took := times(trails, leg[0], leg[1]); len(took) > 0 {
				at := func(q float64) figures.Millis { return took[int(math.Ceil(q*float64(len(took))))-1] }
				legs = append(legs, Leg{way.kind, leg[0], leg[1], len(took), at(0.5), at(0.9), at(0.99), at(1)})
			}
		}
	}
	return legs
}

// times are sorted. One is negative if the hops raced, as a receipt does with the teller's read.
func times(trails []map[Hop]time.Time, from, to Hop) (took []figures.Millis) {
	for _, trail := range trails {
		began, begun := trail[from]
		if _, away := trail[ShopAway]; !begun || away && (to == ShopSigned || to == ShopCommitted || to == Settled) {
			continue
		}
		if ended, done := trail[to]; done {
			took = append(took, figures.Millis(ended.Sub(began).Microseconds())/1000)
		} else {
			took = append(took, figures.Millis(math.Inf(1)))
		}
	}
	slices.Sort(took)
	return took
}

// Table is for people.
func Table(legs []Leg) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprint(table, "KIND\tFROM\tTO\tPAYMENTS\tP50 MS\tP90\tP99\tMAX") // a builder takes everything
	for _, l := range legs {
		_, _ = fmt.Fprintf(table, "\n%s\t%s\t%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f", l.Kind, l.From, l.To, l.Payments, l.P50, l.P90, l.P99, l.Max)
	}
	_ = table.Flush()
	return text.String()
}
