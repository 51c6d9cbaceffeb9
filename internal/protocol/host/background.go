package host

// Background work is measured in bytes handled. KeyCost is what a key counts for,
// and RoundBudget is how much of it one round does, so that live traffic never waits long.
const (
	KeyCost     = 2 << 10
	RoundBudget = 256 << 10
)

// background is the queued jobs. A node that catches up may have seconds of its own chores, and
// its peers' questions must not wait for those. So the two queues take turns to go first.
type background struct {
	chores, answers []func() int
	choresFirst     bool
	shortage        float64 // of cores, from 0 to 1
	peak            peak
}

func (b *background) pending() bool { return len(b.chores)+len(b.answers) > 0 }

// Background queues a job, which returns its cost.
func (h *Host) Background(job func() int) { h.jobs.chores = append(h.jobs.chores, job) }

// ForPeer is Background for a job that answers another node.
func (h *Host) ForPeer(job func() int) { h.jobs.answers = append(h.jobs.answers, job) }

// RunBackground does one round's share of the queued jobs.
func (h *Host) RunBackground() {
	b := &h.jobs
	b.choresFirst = !b.choresFirst
	for spent := 0; spent < RoundBudget && b.pending(); {
		queue := &b.answers
		if len(b.answers) == 0 || b.choresFirst && len(b.chores) > 0 {
			queue = &b.chores
		}
		job := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		spent += max(job(), KeyCost)
	}
}
