package dating

import (
	"slices"
	"testing"
	"time"
)

func hours(all ...int) (times []time.Time) {
	for _, hour := range all {
		times = append(times, time.Time{}.Add(time.Duration(hour)*time.Hour))
	}
	return times
}

func TestTheShorterStretchIsTheWrongOne(t *testing.T) {
	for name, c := range map[string]struct{ times, want []time.Time }{
		"right":              {hours(0, 0, 5, 5, 9), hours(0, 0, 5, 5, 9)},
		"a fast moment":      {hours(9, 700, 10, 11), hours(9, 11, 11, 11)},
		"a fast start":       {hours(700, 10, 11), hours(11, 11, 11)},
		"fast, in doubt":     {hours(9, 700, 702, 12, 13), hours(9, 700, 702, 702, 702)},
		"fast, and outlived": {hours(9, 700, 702, 12, 13, 14, 15), hours(9, 15, 15, 15, 15, 15, 15)},
		"slow for a while":   {hours(50, 60, 70, 1, 2, 73), hours(50, 60, 70, 70, 70, 73)},
		"a slow moment":      {hours(9, 33, 13, 34), hours(9, 33, 33, 34)},
		"slow after a night": {hours(12, 36, 16, 17, 20, 41), hours(12, 36, 36, 36, 36, 41)},
		"fast after a night": {hours(12, 99, 33, 34, 38, 39), hours(12, 38, 38, 38, 38, 39)},
		"a thief's":          {hours(9, 0, 10), hours(9, 9, 10)},
	} {
		if got := InOrder(c.times); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
