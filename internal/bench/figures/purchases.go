package figures

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// shopStays is how long after a purchase was due its shop must keep running, for the purchase to be timed.
const shopStays = 2 * time.Second

// A Purchase is a wallet's payment to a shop.
type Purchase struct {
	Due      history.Time
	Verdict  history.Time // when the wallet knew it to be saved or refused, or Never
	Credited history.Time // when the shop had the certificate that completes the price, or Never
	Shop     int16
	Backed   bool
	Take     bool // from a desk's offer. Only its Verdict counts, and that is Never unless it was filled.
}

func (r *Run) purchases(f *Figures) {
	grains := grainsIn(r.Clock)
	took, credited := make(samples, grains), make([]int, grains)
	var verdicts []uint32
	trades := make(samples, grains)
	for p := range r.Purchases.All() {
		if at := grainOf(r.Clock, p.Due); p.Take {
			trades[at] = append(trades[at], between(p.Due, p.Verdict))
			continue
		}
		verdicts = append(verdicts, between(p.Due, p.Verdict))
		away := func(s history.Span) bool { return s.From <= p.Due.Add(shopStays) && p.Due <= s.To }
		if !p.Backed || slices.ContainsFunc(r.Desks[p.Shop].Absent, away) {
			continue
		}
		at := grainOf(r.Clock, p.Due)
		took[at] = append(took[at], between(p.Due, p.Credited))
		if r.onClock(p.Credited) {
			credited[grainOf(r.Clock, p.Credited)]++
		}
	}
	f.Verdict, f.Purchase = samples{verdicts}.sorted().percentiles(), took.sorted().percentiles()
	during := func(from, count int) samples { return took[from:min(from+count, grains)] }
	f.WorstPurchaseP99 = worstWindow(grains, during)
	f.Trade = trades.sorted().percentiles()
	f.WorstTradeP99 = worstWindow(grains, func(from, count int) samples { return trades[from:min(from+count, grains)] })
	if len(verdicts) > 0 {
		f.PurchaseSeries = series(grains, during, credited)
	}
}
