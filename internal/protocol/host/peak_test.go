package host

import (
	"testing"
	"time"
)

// busyFor tells a node how busy it is, as often as a real one is told, and returns how long it was at a peak.
func busyFor(h *Host, share float64, d time.Duration) time.Duration {
	before := h.PeakTime()
	for end := h.Now + d; h.Now < end; {
		h.SetBusy(share, 2)
		h.Advance(h.Now + 100*time.Millisecond)
		h.RunBackground()
	}
	h.SetBusy(share, 2)
	return h.PeakTime() - before
}

func TestALoadThatLastsIsNoPeak(t *testing.T) {
	for window, limit := range map[time.Duration]time.Duration{time.Minute: 3 * time.Minute, time.Hour: longestPeak} {
		h, _ := firstOfThree(t)
		h.Tiers.Window = window
		if got := busyFor(h, 0.2, time.Minute); got != 0 {
			t.Errorf("a calm node was at a peak for %v", got)
		}
		if got := busyFor(h, 0.6, time.Hour); got != limit || h.AtPeak() {
			t.Errorf("with a window of %v, an hour's load was a peak for %v", window, got)
		}
		busyFor(h, 0.2, time.Minute)
		if got := busyFor(h, 0.6, time.Hour); got != time.Minute {
			t.Errorf("a calm minute earned %v", got)
		}
	}
}

func TestASpreadWaitsOutAPeak(t *testing.T) {
	const jobs, period = 5000, 10 * time.Second
	h, _ := firstOfThree(t)
	h.Tiers.Window = period
	left := jobs
	s := &Spread{Host: h, Began: h.Now, Period: period, Left: func() int { return left * RoundBudget }}
	var job func() int
	job = func() int {
		if left--; left > 0 {
			s.Background(job)
		}
		return RoundBudget
	}
	s.Background(job)
	run := func(share float64, d time.Duration) (ran int) {
		before := left
		for end := h.Now + d; h.Now < end; h.Advance(h.Now + time.Millisecond/2) {
			h.SetBusy(share, 2)
			h.RunBackground()
		}
		return before - left
	}
	if ran := run(0.6, 2*period); ran > jobs/20 {
		t.Errorf("%d jobs ran in the peak", ran)
	}
	if ran := run(0.2, period/10); ran > jobs/4 {
		t.Errorf("%d jobs ran in a burst after the peak", ran)
	}
	if run(0.2, period/2); left > 0 {
		t.Errorf("%d jobs are left half a period after the peak", left)
	}
}
