package host

import "time"

// A meter counts events, and forgets them at a steady rate.
type meter struct{ until time.Duration }

// add counts n events, each remembered for each, and all together for most at the longest.
func (m *meter) add(now time.Duration, n uint64, each, most time.Duration) {
	m.until = min(max(m.until, now)+time.Duration(min(n, uint64(most/each)))*each, now+most)
}

// Missed counts entries that a replica lacks, as it fetches them or finds that they must wait.
func (h *Host) Missed(s *Replica, entries uint64) {
	if !s.Current() {
		return
	}
	lagged := h.missesMuch()
	h.repairs.add(h.Now, entries, 500*time.Microsecond, 3*lagsOver)
	if !lagged && h.missesMuch() {
		h.flow.inDebt = true
		h.fellBehind()
	}
}

// OnBehind sets what runs when the node finds that it has missed much.
func (h *Host) OnBehind(hook func()) { h.flow.onBehind = hook }

func (h *Host) fellBehind() {
	if h.flow.onBehind != nil {
		h.flow.onBehind()
	}
}

// HearsMajority reports whether mail goes both ways between a replica and a majority. If not, writes may pass it by.
func (h *Host) HearsMajority(s *Replica) bool {
	return h.makeMajority(s, func(p *peer) bool {
		return !p.silent(h.Now) && min(p.lateness(h.Now), h.Now-p.lastSign) <= silentAfter
	})
}

// FrozenSince reports whether the node has woken from a long freeze after a time.
func (h *Host) FrozenSince(t time.Duration) bool { return h.thawed > t }

// Levelled notes that the node holds all that it had missed, unless it has new gaps by now.
func (h *Host) Levelled() {
	h.flow.inDebt = false
	if !h.flow.gapped {
		h.repairs = meter{}
	}
}

// SetGapped says whether the node holds runs that it cannot store or sign for yet.
func (h *Host) SetGapped(gapped bool) { h.flow.gapped = gapped }

const lagsOver = 150 * time.Millisecond

// missesMuch reports whether the node misses thousands of entries a second.
func (h *Host) missesMuch() bool { return h.repairs.until > h.Now+lagsOver }

// Lagging reports whether the node has missed much and is not level yet, or has just woken.
// It still votes, but another operator would serve a client much sooner.
func (h *Host) Lagging() bool { return h.flow.inDebt || h.flow.apart || h.missesMuch() || h.waking() }

// LacksRuns reports whether the node is lagging, or has a gap in a lane.
func (h *Host) LacksRuns() bool { return h.Lagging() || h.flow.gapped }

// waking holds after a freeze so long that the peers stopped sending writes, until the node has worked
// through its stale mail. The calls in its sockets have gone to other operators since. To serve them
// would save each note twice, and take desks' chains back from the operators that they have turned to.
func (h *Host) waking() bool {
	return h.thawed != 0 && h.Now-h.thawed < max(2*lagsOver, h.Backlog())
}
