package workload

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func mustParse(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryShippedWorkloadIsUnderstood(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if w, err := Parse(text); err != nil {
			t.Errorf("%s: %v", path, err)
		} else if len(w.Unsupported) > 0 || w.Name+".json" != filepath.Base(path) {
			t.Errorf("%s is named %q, and has the unsupported keys %v", path, w.Name, w.Unsupported)
		}
	}
}

func TestUnknownKeysAreReported(t *testing.T) {
	w := mustParse(t, `{"name": "x", "Desks": 3, "mix": {"wallet_to_desk": 1, "gifts": 1}, "events": [
		{"do": "flood"}, {"do": "pause", "operator": 1, "disk_age_s": 3, "loudly": true}, {"do": "kill", "operator": 0, "at_s": 99}]}`)
	want := []string{"Desks", "events[1].loudly", "mix.gifts", "events[0].do=flood", "events[1].disk_age_s", "events[2].at_s"}
	if !slices.Equal(w.Unsupported, want) || len(w.Events) != 1 || w.Desks != 60 {
		t.Errorf("got %v, %d events and %d desks", w.Unsupported, len(w.Events), w.Desks)
	}
}

func TestBadValuesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{}`:                                    "name is missing",
		`[]`:                                    "a JSON object",
		"{\n\"name\": x}":                       "line 2",
		`{"name": "x", "desks": "3"}`:           "desks must be a whole number",
		`{"name": "x", "desks": 0}`:             "desks is 0, but must be from 1 to 1024",
		`{"name": "x", "mix": {}}`:              "mix needs a share",
		`{"name": "x", "desks": 3, "desks": 4}`: "/desks: duplicate",
		`{"name": "x", "mix": {"wallet_to_desk": 1, "wallet_to_desk": 2}}`:     "/mix/wallet_to_desk: duplicate",
		`{"name": "x", "money": {"desks": 61, "payout": 1, "price": 1}}`:       "money.desks is 61",
		`{"name": "x", "money": {"payout": 1}}`:                                "money.price is 0",
		`{"name": "x", "shoppers": 10001, "money": {"payout": 1, "price": 1}}`: "as many wallets as backed shoppers",
		`{"name": "x", "visits": {"drop_share": 2}}`:                           "visits.drop_share is 2",
		`{"name": "x", "history": {"age_s": -1}}`:                              "history.age_s is -1",
		`{"name": "x", "in_flight": 5, "rate": [{}]}`:                          "exclude each other",
		`{"name": "x", "events": [{"do": "kill"}]}`:                            "events[0].operator is missing",
		`{"name": "x", "events": [null]}`:                                      "events[0].do is missing",
		`{"name": "x", "events": [{"do": "desk_crash", "desk": 60}]}`:          "events[0].desk is 60",
		`{"name": "x", "events": [{"do": "slow", "operator": 0}]}`:             "needs disk_mib_s or loss_percent",
		`{"name": "x", "operators": 2, "operator_rtt_ms": [[0], [0]]}`:         "operator_rtt_ms[0] needs 2",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestOpenLoopFollowsStepsMixAndHotDesk(t *testing.T) {
	w := mustParse(t, `{"name": "x", "duration_s": 3, "desk_zipf": 1.1, "notes_per_request": 4,
		"rate": [{"notes_per_s": 20000}, {"at_s": 1, "notes_per_s": 0}, {"at_s": 2, "notes_per_s": 40000, "hot_desk": 9}],
		"mix": {"wallet_to_desk": 0.75, "desk_to_desk": 0.25}}`)
	var perSecond [3]int
	var toDesk [3][60]int
	direct := 0
	for r := range w.Plan().Source(0).OpenLoop() {
		second := int(r.Due.Seconds())
		perSecond[second] += len(r.Notes)
		if r.Kind == WalletToDesk {
			direct += len(r.Notes)
			toDesk[second][r.Notes[0].To]++
		} else if r.Notes[0].To == r.From {
			t.Fatal("a desk pays itself")
		}
	}
	for second, want := range []int{20000, 0, 40000} {
		if got := perSecond[second]; got < want || got >= want+4 {
			t.Errorf("second %d has %d notes, want %d", second, got, want)
		}
	}
	if share := float64(direct) / 60000; math.Abs(share-0.75) > 0.01 {
		t.Errorf("direct notes have a share of %v", share)
	}
	if toDesk[0][0] != slices.Max(toDesk[0][:]) || toDesk[2][9] != slices.Max(toDesk[2][:]) {
		t.Errorf("the busiest desk does not move from 0 to 9: %v", toDesk)
	}
}

func TestEmployersDifferAndFollowPopularity(t *testing.T) {
	source, first := mustParse(t, `{"name": "x", "desk_zipf": 1.1}`).Plan().Source(0), 0
	for range 10000 {
		desks := source.Employers(2)
		if desks[0] == desks[1] {
			t.Fatalf("desk %d was drawn twice", desks[0])
		}
		for _, desk := range desks {
			if desk < 20 {
				first++
			}
		}
	}
	if share := float64(first) / 20000; math.Abs(share-0.79) > 0.02 {
		t.Errorf("the first third of the desks pay a share of %v", share)
	}
	all := mustParse(t, `{"name": "x", "desk_zipf": 10}`).Plan().Source(0).Employers(60)
	slices.Sort(all)
	if len(slices.Compact(all)) != 60 {
		t.Errorf("got %v", all)
	}
}

func TestSoakIsSeededAndHasEveryAction(t *testing.T) {
	const text = `{"name": "x", "seed": 7, "duration_s": 100, "soak": {"mean_gap_s": 4}}`
	events := mustParse(t, text).Events
	if !reflect.DeepEqual(events, mustParse(t, text).Events) {
		t.Error("one seed gave two soaks")
	}
	for do := range eventKeys {
		if !slices.ContainsFunc(events, func(e Event) bool { return e.Do == do }) {
			t.Errorf("no %s", do)
		}
	}
}
