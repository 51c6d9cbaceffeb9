package host

// Background work is measured in bytes handled. KeyCost is what a key counts for,
// and RoundBudget is how much of it one round does, so that live traffic never waits long.
const (
	KeyCost     = 2 << 10
	RoundBudget = 256 << 10
)

// Background queues a job, which returns its cost.
func (h *Host) Background(job func() int) { h.jobs = append(h.jobs, job) }

// RunBackground does one round's share of the queued jobs.
func (h *Host) RunBackground() {
	for spent := 0; spent < RoundBudget && len(h.jobs) > 0; {
		job := h.jobs[0]
		h.jobs[0], h.jobs = nil, h.jobs[1:]
		spent += max(job(), KeyCost)
	}
}
