package bench

import (
	"fmt"
	"math"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
)

const (
	// The first stride is short, since the guess is usually close. Each doubles, up to this factor of the rate.
	firstStride   = 2
	longestStride = 2.0
	// A search gives up at this share of its guess.
	lowestShare = 1.0 / 32
)

// A Search finds the highest rate that a network holds. It tries rates on a
// ladder through its guess, on which each rung is Resolution above the one below.
type Search struct {
	Limit      figures.Millis `json:"ack_p99_limit_ms"`
	Resolution float64        `json:"resolution"`
	Held       float64        `json:"held_per_s"`   // 0 if no rate was
	Missed     float64        `json:"missed_per_s"` // the lowest rate that was not
	Runs       []Trial        `json:"runs"`
}

// A Trial is one run of a search.
type Trial struct {
	Rate float64 `json:"notes_per_s"`
	Held bool    `json:"held"`
	*Result
}

// NewSearch returns a search that has made no run.
func NewSearch(limit time.Duration, resolution float64) *Search {
	return &Search{Limit: figures.MillisOf(limit), Resolution: resolution}
}

// Run strides from the guess until one rate is held and another is not, and then halves the gap.
// It stops at a run that fails or breaks a promise, since that is no matter of speed.
func (s *Search) Run(guess float64, run func(rate float64) (*Result, error)) error {
	rateOf := func(rung int) float64 { return math.Ceil(guess * math.Pow(1+s.Resolution, float64(rung))) }
	longest := max(1, int(math.Log(longestStride)/math.Log(1+s.Resolution)))
	var rung, held, missed int
	for stride := firstStride; rateOf(rung) > max(1, guess*lowestShare); stride *= 2 {
		rate := rateOf(rung)
		result, err := run(rate)
		if err != nil {
			return err
		}
		trial := Trial{rate, result.Holds(s.Limit), result}
		s.Runs = append(s.Runs, trial)
		if err := result.Err(); err != nil {
			return err
		}
		if trial.Held {
			held, s.Held = rung, rate
		} else {
			missed, s.Missed = rung, rate
		}
		stride = min(stride, longest)
		switch {
		case s.Missed == 0:
			rung += stride
		case s.Held == 0:
			rung -= stride
		case missed-held > 1:
			rung = held + (missed-held)/2
		default:
			return nil
		}
	}
	return nil
}

// Summary has a line for each run, and then one with the rate held.
func (s *Search) Summary() string {
	var text strings.Builder
	for _, run := range s.Runs {
		verdict := "missed"
		if run.Held {
			verdict = "held  "
		}
		fmt.Fprintf(&text, "%7.0f/s %s %s\n", run.Rate, verdict, run.brief())
	}
	if s.Held == 0 {
		fmt.Fprintf(&text, "no rate held within %v ms", s.Limit)
	} else {
		fmt.Fprintf(&text, "rate held: %.0f notes/s within %v ms", s.Held, s.Limit)
	}
	if s.Missed > 0 {
		fmt.Fprintf(&text, "; missed %.0f", s.Missed)
	}
	return text.String()
}
