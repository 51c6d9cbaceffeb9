package workload

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestADrawnWorkloadIsValidAndKeepsAMajority(t *testing.T) {
	for seed := range uint64(300) {
		text, err := json.Marshal(Draw(seed))
		if err != nil {
			t.Fatal(err)
		}
		w, err := Parse(text)
		if err != nil || len(w.Unsupported) > 0 {
			t.Fatalf("seed %d: %v, in %s", seed, err, text)
		}
		if !reflect.DeepEqual(w.Rate, Draw(seed).Rate) {
			t.Fatalf("seed %d gives two workloads", seed)
		}
		for _, e := range w.Events {
			if w.End(e) > troubleUntil {
				t.Fatalf("seed %d: %v leaves no time to recover", seed, e)
			}
			if lost := lostAt(w, e.At); len(lost) > 2 {
				t.Fatalf("seed %d takes away the operators %v at %v s", seed, lost, e.At)
			}
		}
	}
}

// lostAt returns the operators that are wholly or partly away at some time.
func lostAt(w *Workload, at Seconds) map[int]bool {
	lost := map[int]bool{}
	for _, e := range w.Events {
		if e.Operator != nil && e.Do != Slow && e.At <= at && at <= w.End(e) {
			lost[*e.Operator] = true
		}
	}
	return lost
}

func TestThirtyDrawsHaveEveryKindOfTrouble(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(30) {
		w := Draw(seed)
		kills, slowDisks := 0, 0
		for _, e := range w.Events {
			if e.Do == Kill {
				kills++
			}
			if e.DiskMiBPerS > 0 {
				slowDisks++
			}
			seen["a lossy link"] = seen["a lossy link"] || e.LossPercent > 0
			seen["one node of several"] = seen["one node of several"] || e.Node != nil
		}
		seen["restarts in turn"] = seen["restarts in turn"] || kills >= 3
		seen["one slow disk"] = seen["one slow disk"] || slowDisks == 1
		seen["every disk slow"] = seen["every disk slow"] || slowDisks == w.Operators
	}
	for kind, drawn := range seen {
		if !drawn {
			t.Errorf("no draw has %s", kind)
		}
	}
}

func TestHoldScalesPollsWithTheHighestStep(t *testing.T) {
	w := &Workload{Duration: 10, Rate: []Step{{NotesPerS: 100}, {At: 4, NotesPerS: 400}, {At: 20, NotesPerS: 1}}, PollsPerS: 40}
	if w.Offered() != 2800 {
		t.Errorf("the steps offer %v notes", w.Offered())
	}
	w.Hold(800)
	if w.Offered() != 8000 || w.PollsPerS != 80 {
		t.Errorf("held at 800 a second, it offers %v notes, and %v polls a second", w.Offered(), w.PollsPerS)
	}
}
