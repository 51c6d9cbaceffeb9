package host

import (
	"testing"
	"time"
)

// underLoad tells a node how busy it is and what its shards ask, and returns how long it was at a peak.
func underLoad(h *Host, share float64, load int, d time.Duration) time.Duration {
	const step = time.Millisecond
	before := h.PeakTime()
	for end := h.Now + d; h.Now < end; {
		h.Worked(time.Duration(load) * time.Microsecond)
		h.Advance(h.Now + step)
		h.SetBusy(share, 2)
		h.RunBackground()
	}
	return h.PeakTime() - before
}

func TestAPeakIsABusySpellAboveTheUsualLoad(t *testing.T) {
	const window = 20 * time.Second
	h, _ := firstOfThree(t)
	h.Tiers.Window = window
	for _, c := range []struct {
		what        string
		share       float64
		load        int
		lasts       time.Duration
		least, most time.Duration
	}{
		{"a rise with cores to spare", 0.2, 5, window, 0, 0},
		{"a load that lasts", 0.5, 10, 20 * window, window, 5 * window},
		{"four times that", 0.6, 40, 2 * window, 2*window - time.Second, 2 * window},
		{"the usual load again", 0.5, 10, 5 * window, 0, time.Second},
	} {
		if got := underLoad(h, c.share, c.load, c.lasts); got < c.least || got > c.most {
			t.Errorf("%s was a peak for %v of %v", c.what, got, c.lasts)
		}
	}
}

func TestASpreadWaitsOutAPeak(t *testing.T) {
	const jobs, period = 4000, 10 * time.Second
	h, _ := firstOfThree(t)
	h.Tiers.Window = period
	left := jobs
	s := &Spread{Host: h, Began: h.Now, Period: period, Left: func() int { return left * RoundBudget }}
	var job func() int
	job = func() int {
		left--
		if left > 0 {
			s.Background(job)
		}
		return RoundBudget
	}
	s.Background(job)
	run := func(load int, d time.Duration) (ran int) {
		before := left
		underLoad(h, 0.45, load, d)
		return before - left
	}
	if ran := run(40, 2*period); ran > jobs/10 {
		t.Errorf("%d jobs ran in the peak", ran)
	}
	if ran := run(0, period/10); ran > jobs/4 {
		t.Errorf("%d jobs ran in a burst after the peak", ran)
	}
	run(0, period*6/10)
	if left > 0 {
		t.Errorf("%d jobs are left most of a period after the peak", left)
	}
}
