package bench

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTakesAreFilledWhileTheirMakerIsAwayAndATellerFailsOver(t *testing.T) {
	w := try.Value(workload.Parse([]byte(`{"name": "trading", "duration_s": 3, "operators": 3, "desks": 4, "tellers": 2, "wallets": 100, "shoppers": 100,
		"connections": 4, "rate": [{"notes_per_s": 60}], "mix": {"wallet_takes": 0.7, "wallet_pays": 0.2, "desk_to_desk": 0.1},
		"events": [{"at_s": 0, "do": "desk_offline", "desk": 0}, {"at_s": 1, "do": "desk_crash", "desk": 1, "for_s": 1}, {"at_s": 1, "do": "teller_crash", "teller": 0}]}`)))
	takes := 0
	for q := range w.Plan().Source(openLoopStream).OpenLoop() {
		if q.Kind == workload.WalletTakes {
			takes++
		}
	}
	if CheckThin(w) == nil {
		t.Error("a thin load would run takes")
	}
	result, record := runSoundly(t, w)
	if got := result.Check.Checked.Trades; got != takes || takes == 0 || math.IsInf(float64(result.Trade.P99), 0) || math.IsNaN(float64(result.Trade.P99)) {
		t.Errorf("%d of %d takes have both legs, and their times are %+v", got, takes, result.Trade)
	}
	if record.Quotes.Len() <= w.Desks {
		t.Error("no desk has repriced")
	}
}
