package host

import (
	"container/heap"
	"time"
)

// A node whose timers fire this late was paused, or its loop was stuck.
const heldUp = 200 * time.Millisecond

type timer struct {
	at   time.Duration
	seq  uint64
	fire func()
}

type timerHeap struct {
	timers []timer
	seq    uint64
}

func (t *timerHeap) Len() int      { return len(t.timers) }
func (t *timerHeap) Swap(i, j int) { t.timers[i], t.timers[j] = t.timers[j], t.timers[i] }
func (t *timerHeap) Push(x any)    { t.timers = append(t.timers, x.(timer)) }

func (t *timerHeap) Less(i, j int) bool {
	a, b := &t.timers[i], &t.timers[j]
	return a.at < b.at || a.at == b.at && a.seq < b.seq
}

func (t *timerHeap) Pop() any {
	last := len(t.timers) - 1
	fire := t.timers[last].fire
	t.timers[last] = timer{}
	t.timers = t.timers[:last]
	return fire
}

// After calls fire once d has passed. Timers cannot be cancelled: fire checks whether it still matters.
func (h *Host) After(d time.Duration, fire func()) {
	h.timers.seq++
	heap.Push(&h.timers, timer{h.Now + max(d, 1), h.timers.seq, fire})
}

// Repeat calls again every d, until it returns false.
func (h *Host) Repeat(d time.Duration, again func() bool) {
	h.After(d, func() {
		if again() {
			h.Repeat(d, again)
		}
	})
}

// Advance moves the clock, never backwards, and fires the timers that are due.
func (h *Host) Advance(now time.Duration) {
	late := now - max(h.NextTimer(), h.Now)
	unsent := len(h.round.later.Peers) > 0 && !h.syncing // only a long turn keeps a round open, and its probes with it
	if late > heldUp || unsent && now-h.Now > heldUp {
		h.woke = now
	}
	if late > silentAfter {
		h.thawed = now
		h.After(0, h.fellBehind)
	}
	h.Now = max(h.Now, now)
	for h.timers.Len() > 0 && h.timers.timers[0].at <= h.Now {
		heap.Pop(&h.timers).(func())()
	}
}

// NextTimer returns when Advance next has work.
func (h *Host) NextTimer() time.Duration {
	if h.timers.Len() == 0 {
		return h.Now + time.Hour
	}
	return h.timers.timers[0].at
}
