package figures

import (
	"testing"

	"noterelay.example/noterelay/internal/bench/history"
)

// shopping is 20 s of one purchase a millisecond, with its verdict after 3 ms and its credit after 7.
func shopping(change func(ms int, p *Purchase), absent ...history.Span) Figures {
	r := steady(func(int, *Timing) {})
	r.Desks[0].Absent, r.Desks[0].Remote = absent, true
	for ms := range 20000 {
		p := Purchase{Due: at(ms), Verdict: at(ms + 3), Credited: at(ms + 7), Backed: true}
		change(ms, &p)
		r.Purchases.Add(p)
	}
	f, _ := r.Compute()
	return f
}

func TestAPurchaseCountsIfItIsBackedAndItsShopStaysForTwoSeconds(t *testing.T) {
	f := shopping(func(ms int, p *Purchase) {
		p.Backed = ms >= 500
		if !p.Backed || ms >= 8000 && ms <= 12000 {
			p.Credited = history.Never
		} else if ms == 7999 {
			p.Credited = at(12999)
		}
	}, history.Span{From: at(10000), To: at(12000)})
	if f.Purchase != (Percentiles{7, 7, 7, 5000}) || f.Verdict != (Percentiles{3, 3, 3, 3}) || f.WorstPurchaseP99 != 7 {
		t.Errorf("purchases %+v, worst window %v, verdicts %+v", f.Purchase, f.WorstPurchaseP99, f.Verdict)
	}
	if s := f.PurchaseSeries; len(s) != 20 || s[0].Notes != 500 || s[3].Saved != 1000 || s[7].Notes != 1000 || s[8].Notes != 0 {
		t.Errorf("got the series %v", s)
	}
}

func TestAPurchaseThatIsNeverCreditedIsInfinitelySlow(t *testing.T) {
	f := shopping(func(ms int, p *Purchase) {
		if ms < 60 {
			p.Credited = history.Never
		}
		if ms == 0 {
			p.Verdict = history.Never
		}
	})
	if f.Purchase.P99 != 7 || f.Purchase.P999.Known() || f.WorstPurchaseP99.Known() || f.Verdict.P999 != 3 || f.Verdict.Max.Known() {
		t.Errorf("purchases %+v, worst window %v, verdicts %+v", f.Purchase, f.WorstPurchaseP99, f.Verdict)
	}
}
