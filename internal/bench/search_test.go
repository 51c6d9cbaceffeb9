package bench

import (
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
)

// upTo stands for a network whose tail is short up to some rate.
func upTo(capacity float64) func(float64) (*Result, error) {
	return func(rate float64) (*Result, error) {
		result := &Result{Figures: figures.Figures{Offered: 10, Acked: 10, WorstWindowP99: 50}}
		if rate > capacity {
			result.WorstWindowP99 = 50.1
		}
		return result, nil
	}
}

func TestASearchBracketsTheCapacityInFewRuns(t *testing.T) {
	for capacity, mostRuns := range map[float64]int{20000: 3, 23000: 3, 17000: 3, 61000: 7, 3000: 8} {
		s := NewSearch(50*time.Millisecond, 0.1)
		if err := s.Run(20000, upTo(capacity)); err != nil {
			t.Fatal(err)
		}
		if s.Held > capacity || s.Missed <= capacity || s.Missed > 1.1*s.Held+1 || len(s.Runs) > mostRuns {
			t.Errorf("for a capacity of %v:\n%s", capacity, s.Summary())
		}
	}
}

func TestASearchGivesUp(t *testing.T) {
	s := NewSearch(50*time.Millisecond, 0.1)
	if err := s.Run(20000, upTo(0)); err != nil || s.Held != 0 || !strings.Contains(s.Summary(), "no rate held") {
		t.Errorf("%v:\n%s", err, s.Summary())
	}
	s = NewSearch(50*time.Millisecond, 0.1)
	err := s.Run(20000, func(float64) (*Result, error) { return &Result{Failures: []string{"a node stopped"}}, nil })
	if err == nil || len(s.Runs) != 1 {
		t.Errorf("after a failure, it made %d runs and returned %v", len(s.Runs), err)
	}
}

func TestOneLostNoteIsAMiss(t *testing.T) {
	if result := (&Result{Figures: figures.Figures{Offered: 1000, Acked: 999}}); result.Holds(50) {
		t.Error("it held")
	}
}

func TestARunStopsAtItsFirstSlowWindow(t *testing.T) {
	w := small(t, `"duration_s": 120, "operators": 3, "events": [
		{"at_s": 1, "do": "pause", "operator": 0}, {"at_s": 1, "do": "pause", "operator": 1}]`)
	result, _, err := Run(t.Context(), w, Options{Program: program, Limit: time.Microsecond, Log: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	if result.StoppedAt != 5 || result.Offered != 500 || result.Acked > 400 || result.Holds(1e6) || result.Violations != nil || result.Err() != nil {
		t.Errorf("got %+v", result)
	}
}
