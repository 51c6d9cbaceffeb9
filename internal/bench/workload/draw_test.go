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
		hit := map[int]bool{}
		for _, e := range w.Events {
			if e.Operator != nil {
				hit[*e.Operator] = true
			}
			if w.End(e) > troubleUntil {
				t.Fatalf("seed %d: %v leaves no time to recover", seed, e)
			}
		}
		if len(hit) > 2 {
			t.Fatalf("seed %d breaks %d operators", seed, len(hit))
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
