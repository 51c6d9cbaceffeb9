package statement

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

func TestSweptMoneyCountsOnceWheneverTheChainTakesItOut(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	row := func(number uint64, kind string, after time.Duration) entry {
		return entry{Number: number, Kind: kind, Time: noon.Add(after), Note: &deskd.Note{Amount: 750, Asset: "USD"}}
	}
	for name, c := range map[string]struct {
		loweredIn, lastWithDues uint64
		waiting                 bool
		closing                 int64
	}{
		"with the sweep":                  {4, 3, false, 750},
		"after the sweep":                 {5, 4, false, 750},
		"not yet":                         {4, 4, true, 750},
		"a later loss is not the sweep's": {5, 0, false, 1500},
		"nor is one that waits":           {4, 0, true, 1500},
	} {
		swept, lowered := row(4, kindRaised, 0), row(c.loweredIn, kindLowered, day)
		swept.Treasury, swept.advice, lowered.Waiting = client.Hash{1}, 1, c.waiting
		entries := pairSweeps([]entry{row(3, kindReceived, -day), swept, lowered}, map[string]uint64{"USD": c.lastWithDues})
		evening := positionOf(0, nil)
		for i, date := range datesOf(entries) {
			if date.Before(noon.Add(time.Hour)) {
				evening.add(&entries[i])
			}
		}
		if got := evening.of("USD").Int64(); got != c.closing {
			t.Errorf("%s: the day closes at %d, want %d", name, got, c.closing)
		}
	}
}
