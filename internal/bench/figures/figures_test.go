package figures

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

func at(ms int) history.Time { return history.Time(time.Hour + time.Duration(ms)*time.Millisecond) }

func id(n int) (id history.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(n)+1)
	return id
}

// steady is 20 s of one note a millisecond to one desk. Each takes 2 ms, unless change says otherwise.
func steady(change func(ms int, t *Timing)) *Run {
	r := &Run{
		Clock: history.Span{From: at(0), To: at(20000)}, Desks: make([]Desk, 1), Record: history.New(5),
		Timings: new(history.Table[Timing]), Purchases: new(history.Table[Purchase]), Sightings: new(history.Table[Sighting]),
		Collections: new(history.Table[Errand]), Polls: new(history.Table[Errand]),
	}
	for ms := range 20000 {
		t := Timing{Due: at(ms), End: at(ms + 2), ID: id(ms), Payer: -1, Outcome: history.Saved}
		change(ms, &t)
		r.Timings.Add(t)
	}
	return r
}

func TestAStallShowsInItsWindow(t *testing.T) {
	f, series := steady(func(ms int, t *Timing) {
		if ms >= 9950 && ms < 10050 {
			t.End = at(10050)
		}
	}).Compute()
	// Of 5,000 notes, the 51st slowest. Fixed windows would split the stall, and miss it.
	if f.Ack.P99 != 2 || f.Ack.Max != 100 || f.WorstWindowP99 != 50 || f.LongestStall != 99 {
		t.Errorf("got %+v", f)
	}
	if f.AckedPerS != 1000 || len(series) != 20 || series[3].Saved != 1000 || series[9].Max != 100 || series[8].Max != 2 {
		t.Errorf("got %v a second, and the series %v", f.AckedPerS, series)
	}
}

func TestUnansweredNotesAreInfinitelySlow(t *testing.T) {
	f, series := steady(func(ms int, t *Timing) {
		if ms < 100 {
			t.Outcome = []history.Outcome{history.Refused, history.InDoubt}[ms%2]
		}
	}).Compute()
	text, _ := json.Marshal(f)
	for _, want := range []string{
		`"offered":20000,"acked":19900,"refused":50,"in_doubt":50`,
		`"ack_ms":{"p50":2,"p99":2,"p999":null,"max":null}`, `"worst_window_ack_p99_ms":null`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %s", text, want)
		}
	}
	var svg bytes.Buffer
	if err := Plot(&svg, "a <name>", 20, series, []Band{{"kill & pause", 1, 2}}); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal(svg.Bytes(), new(struct{})); err != nil || strings.Contains(svg.String(), "Inf") {
		t.Errorf("%v in %s", err, &svg)
	}
}

func TestANoteSettlesWithTheFirstRootThatCoversIt(t *testing.T) {
	r := steady(func(int, *Timing) {})
	for n := range 20 { // each second's notes commit 10 ms after it, and are in a root 90 ms later
		step := history.Step{Number: uint64(n + 1)}
		signed := history.Transition{Step: step, At: at(1000*n + 1005)}
		for ms := range 1000 {
			signed.Consumed = append(signed.Consumed, id(1000*n+ms))
		}
		r.Record.Signed.Add(signed)
		r.Record.Verdicts.Add(history.Verdict{Step: step, At: at(1000*n + 1010), Outcome: history.Saved})
		r.Record.Roots.Add(history.RootRead{End: at(1000*n + 1100), Leaves: []history.Leaf{{Step: step}}})
	}
	f, _ := r.Compute()
	if f.Consumed != 20000 || f.SettledPerS != 950 || f.Settle.P50 != 600 || f.Settle.Max != 1100 || f.RootLag.Max != 90 {
		t.Errorf("got %+v", f)
	}
}

func TestANoteToAWalletSettlesOnceItIsCollected(t *testing.T) {
	r := steady(func(ms int, t *Timing) {
		t.Payer, t.Desk = 0, -1
		if ms < 3 {
			t.Desk = CollectingWallet
		}
	})
	r.WalletsFrom = at(1000)
	step := history.Step{Partition: history.Party{1}, Number: 1}
	r.Record.Signed.Add(history.Transition{Step: step, At: at(1290), Consumed: []history.ID{id(0), id(1)}})
	r.Record.Verdicts.Add(history.Verdict{Step: step, At: at(1300), Outcome: history.Saved})
	if f, _ := r.Compute(); f.Settle.P50 != 300 || f.Settle.Max.Known() || f.WalletSettle != f.Settle || f.SettledPerS != 0.1 {
		t.Errorf("two of three notes were collected, and the figures are %+v", f)
	}
}

func TestAnErrandsTimeIncludesItsQueue(t *testing.T) {
	r := steady(func(int, *Timing) {})
	r.Collections.Add(
		Errand{Due: at(0), Began: at(0), End: at(5)},
		Errand{Due: at(0), Began: at(900), End: at(905), Busy: true},
		Errand{Due: at(0), Began: at(950), End: history.Never},
		Errand{Due: at(0), Began: history.Never, End: history.Never})
	f, _ := r.Compute()
	if c := f.Collections; c.Offered != 4 || c.Done != 2 || c.Busy != 1 || c.LeftOut != 1 || c.Took.P50 != 905 || c.Queued.P50 != 900 || c.Took.P99.Known() {
		t.Errorf("got %+v", c)
	}
}

func TestPaymentsThatStopShowBesideNotesThatGoOn(t *testing.T) {
	r := steady(func(ms int, t *Timing) {
		t.Payer = [...]int16{-1, 0, 0, 1}[ms%4]
		if until := 6000 + 2000*int(t.Payer); t.Payer >= 0 && ms >= 4500 && ms < until {
			t.End = at(until)
		}
	})
	r.Desks = []Desk{{Party: history.Party{1}}, {Party: history.Party{2}}}
	f, series := r.Compute()
	if series[5].Saved != 250 || f.PaymentSeries[5].Saved != 0 || f.PaymentSeries[3].Saved != 750 {
		t.Errorf("got the series %v, and of payments %v", series, f.PaymentSeries)
	}
	if f.LongestStall != 3497 || f.BusiestChainStall != 1499 {
		t.Errorf("got stalls of %v and %v", f.LongestStall, f.BusiestChainStall)
	}
}
