package host

import "time"

// A meter counts events, and forgets them at a steady rate.
type meter struct{ until time.Duration }

// add counts n events, each remembered for each, and all together for most at the longest.
func (m *meter) add(now time.Duration, n uint64, each, most time.Duration) {
	m.until = min(max(m.until, now)+time.Duration(min(n, uint64(most/each)))*each, now+most)
}

// Repaired counts entries that a replica had missed, and has now fetched.
func (h *Host) Repaired(s *Replica, entries uint64) {
	if s.Current() {
		h.repairs.add(h.Now, entries, 500*time.Microsecond, 3*lagsOver)
	}
}

const lagsOver = 150 * time.Millisecond

// Lagging reports whether the node is fetching thousands of missed entries a second.
// It still votes, but another operator would serve a client much sooner.
func (h *Host) Lagging() bool { return h.repairs.until > h.Now+lagsOver }
