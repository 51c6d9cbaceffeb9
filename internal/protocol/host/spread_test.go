package host

import (
	"testing"
	"time"
)

// spreadJobs runs jobs of a round's budget, and returns how many ran in each tenth of the period, and after it.
func spreadJobs(h *Host, jobs int, estimate func(left int) int) (tenths [11]int) {
	const period = 10 * time.Second
	s := &Spread{Host: h, Began: h.Now, Period: period, Left: func() int { return estimate(jobs * RoundBudget) }}
	var job func() int
	job = func() int {
		tenths[min(10*(h.Now-s.Began)/period, 10)]++
		jobs--
		if jobs > 0 {
			s.Background(job)
		}
		return RoundBudget
	}
	for s.Background(job); jobs > 0; h.Advance(h.Now + time.Millisecond) {
		h.RunBackground()
	}
	return tenths
}

func TestASpreadIsEvenAndEndsWithinItsPeriod(t *testing.T) {
	const jobs = 500
	exact := func(left int) int { return left }
	for name, c := range map[string]struct {
		busy       float64
		estimate   func(int) int
		most, ends int // jobs in any tenth, and the last tenth that may have any
	}{
		"with cores to spare":    {0, exact, jobs/5 + 5, 5},
		"with none":              {1, exact, jobs/10 + 5, 9},
		"with a low estimate":    {1, func(left int) int { return left * 3 / 4 }, jobs / 5, 10},
		"with a high estimate":   {1, func(left int) int { return left * 2 }, jobs / 5, 9},
		"when it is told to run": {1, func(int) int { return 0 }, jobs, 0},
	} {
		h, _ := firstOfThree(t)
		h.SetBusy(c.busy, 2)
		tenths := spreadJobs(h, jobs, c.estimate)
		for i, ran := range tenths {
			if ran > c.most || i > c.ends && ran > 0 || i == 10 && ran > 5 {
				t.Errorf("%s, the tenths ran %v", name, tenths)
				break
			}
		}
	}
}

func TestLittleWorkIsNotDrawnOutOverThePeriod(t *testing.T) {
	h, _ := firstOfThree(t)
	h.SetBusy(1, 2)
	if tenths := spreadJobs(h, 5, func(left int) int { return left }); tenths[0] != 5 {
		t.Errorf("the tenths ran %v", tenths)
	}
}
