package host

import "time"

// longestLull is the most that a spread rests after a round's budget. Work that is so rare is not felt.
const longestLull = 100 * time.Millisecond

// A Spread runs a long series of background jobs evenly over a period, so that they never come as a burst.
// It aims to end half way, and later the more the node is strained. It never aims past the period's end.
// At a peak it all but stops, and that time is no part of the period.
type Spread struct {
	Host          *Host
	Began, Period time.Duration
	// Left estimates the cost of the jobs to come. With 0 there are no rests.
	Left func() int

	spent int           // since the last rest
	woke  time.Duration // from that
}

// Background is the host's, after any rest that the jobs before have earned. The series queues one job at a time.
func (s *Spread) Background(job func() int) {
	h := s.Host
	counted := func() int {
		cost := job()
		s.spent += max(cost, KeyCost)
		return cost
	}
	if s.spent >= RoundBudget {
		s.woke, s.spent = max(s.woke+s.rest(), h.Now), 0
	}
	if s.woke <= h.Now {
		h.Background(counted)
		return
	}
	h.After(s.woke-h.Now, func() { h.Background(counted) })
}

// rest is the share of the remaining time that goes with what was just spent.
func (s *Spread) rest() time.Duration {
	left := s.Left()
	if left == 0 {
		return 0
	}
	if s.Host.AtPeak() {
		s.Began += longestLull
		return longestLull
	}
	remains := float64(s.Began-s.Host.Now) + float64(s.Period)*(1+s.Host.strain())/2
	return min(time.Duration(remains*float64(s.spent)/float64(s.spent+left)), longestLull)
}

// strain goes from 0 to 1 as the node's cores or a loop fill, or as writes wait in the majority's queues.
func (h *Host) strain() float64 {
	return max(h.jobs.shortage, min(float64(h.Backlog())/float64(creditSpan), 1))
}
