package writer

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format/wire"
)

// A writer may have as many bytes in flight as have lately committed. So whatever is slow, be it a line, a disk or a node that
// the call is forwarded to, its pipeline is about paceSpan long. A longer one would time out, and all be sent again.
//
// But operators may take longer than that over the smallest transition, and the window would then shrink to nothing.
// So "lately" is twice the time that they took, up to longestSpan. That adds transitions, and makes none larger.
const (
	paceSpan    = 500 * time.Millisecond
	longestSpan = 2 * time.Second
	leastWindow = 32 << 10
	mostWindow  = 8 << 20

	// minDepth transitions may be in flight whatever the window, so that the operator has the next when it has done one.
	minDepth = 2
	// What a transition counts for besides its size, and about what a payment adds to that besides its own Bytes.
	transitionBytes = 8 << 10
	paymentBytes    = 256
)

// A pace is the bytes that have committed, fading over its span.
type pace struct {
	bytes  float64
	at     time.Time
	worked time.Duration // how long the operators worked on the last transition
}

func (p *pace) span() time.Duration { return min(max(paceSpan, 2*p.worked), longestSpan) }

func (p *pace) recent(now time.Time) float64 {
	return p.bytes * math.Exp(-float64(max(now.Sub(p.at), 0))/float64(p.span()))
}

func (p *pace) add(now time.Time, bytes int) { p.bytes, p.at = p.recent(now)+float64(bytes), now }

// timeWork follows a commit. A transition that was sent behind others may have waited only for those,
// so it lengthens the span only if its operator says that all work is slow.
func (m *Machine) timeWork(t *Transition) {
	m.host.Operators(func(*pool.Pool) {
		p := &m.route.pace
		if worked, delayed := t.attempt.Worked(m.Now); t.first || delayed || worked < p.worked {
			p.worked = worked
		}
	})
}

func (m *Machine) window() int { return min(leastWindow+int(m.route.pace.recent(m.Now)), mostWindow) }

// largest is the bytes of one transition: its part of what the window would be over paceSpan.
func (m *Machine) largest() int {
	p := &m.route.pace
	return min(leastWindow+int(p.recent(m.Now)*float64(paceSpan)/float64(p.span())), mostWindow) / minDepth
}

// HostRoom is the bytes after which the next transition takes no more of the host's own work, such as notes and what
// they cause. That has no deadline, so long turns do not shrink it. It leaves half to the payments that wait.
func (m *Machine) HostRoom() int {
	room := m.largest()
	if len(m.payments.queue) > 0 {
		return room / 2
	}
	return room
}

// room is the bytes after which a transition takes no more payments. An operator cannot split one, and one of megabytes
// would hold a slow disk up. Even leastWindow is seconds of work once many desks share that disk, so long turns shrink it.
func (m *Machine) room() int {
	room := m.largest()
	if m.route.waits > paceSpan { // desks take turns there, and smaller ones come round sooner
		room = int(float64(room) * float64(paceSpan) / float64(m.route.waits))
	}
	if m.turnsAreLong() {
		return max(int(float64(room)*float64(m.longTurn())/float64(m.route.turn)), 1)
	}
	return room
}

// sendable returns the front of the pipeline, as far as it may be in flight.
func (m *Machine) sendable() []*Transition {
	count, _ := m.withinWindow()
	return m.pipeline[:count]
}

// windowIsFull reports whether a further transition would only wait. Payments gather meanwhile.
func (m *Machine) windowIsFull() bool {
	count, left := m.withinWindow()
	return count < len(m.pipeline) || count == wire.MaxPipeline || count >= minDepth && left < transitionBytes
}

// withinWindow counts the transitions at the front of the pipeline that fit the window, and returns what they leave of it.
func (m *Machine) withinWindow() (count, left int) {
	left = m.window()
	for i, t := range m.pipeline {
		if t.bytes == 0 {
			t.bytes = transitionBytes + t.Signed.Size()
		}
		if i == wire.MaxPipeline || i >= minDepth && t.bytes > left {
			return i, left
		}
		left -= t.bytes
	}
	return len(m.pipeline), left
}
