package figures

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

func TestAWatchAgreesWithTheWorstWindow(t *testing.T) {
	for late, wantMiss := range map[int]bool{50: false, 51: true} {
		r := steady(func(ms int, t *Timing) {
			if ms >= 9000 && ms < 9000+late {
				t.End = at(ms + 51)
			}
		})
		watch := NewWatch(r.Clock, 50*time.Millisecond)
		for timing := range r.Timings.All() {
			watch.Offer(timing.Due, 1)
			watch.Ended(timing)
		}
		f, _ := r.Compute()
		first, missed := watch.AwaitMiss(t.Context())
		if missed != wantMiss || missed != (f.WorstWindowP99 > 50) {
			t.Errorf("with %d late notes: missed is %v, and the worst window %v", late, missed, f.WorstWindowP99)
		}
		if missed && first != (history.Span{From: at(4250), To: at(9250)}) {
			t.Errorf("the first window to miss is %v", first)
		}
	}
}
