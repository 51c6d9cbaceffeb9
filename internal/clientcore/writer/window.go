package writer

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// A writer may have as many bytes in flight as have lately committed. So whatever is slow, be it a line, a disk or a node that
// the call is forwarded to, its pipeline is about paceSpan long. A longer one would time out, and all be sent again.
const (
	paceSpan    = 500 * time.Millisecond
	leastWindow = 32 << 10
	mostWindow  = 8 << 20

	// minDepth transitions may be in flight whatever the window, so that the operator has the next when it has done one.
	minDepth = 2
	// What a transition counts for besides its size, and about what a payment adds to that besides its own Bytes.
	transitionBytes = 8 << 10
	paymentBytes    = 256
)

// A pace is the bytes that have committed, fading over paceSpan.
type pace struct {
	bytes float64
	at    time.Time
}

func (p *pace) recent(now time.Time) float64 {
	return p.bytes * math.Exp(-float64(max(now.Sub(p.at), 0))/float64(paceSpan))
}

func (p *pace) add(now time.Time, bytes int) { *p = pace{p.recent(now) + float64(bytes), now} }

func (m *Machine) window() int { return min(leastWindow+int(m.route.pace.recent(m.Now)), mostWindow) }

// HostRoom is the bytes after which the next transition takes no more of the host's own work, such as notes and what
// they cause. That has no deadline, so long turns do not shrink it. It leaves half to the payments that wait.
func (m *Machine) HostRoom() int {
	room := m.window() / minDepth
	if len(m.payments.queue) > 0 {
		return room / 2
	}
	return room
}

// room is the bytes after which a transition takes no more payments. An operator cannot split one, and one of megabytes
// would hold a slow disk up. Even leastWindow is seconds of work once many desks share that disk, so long turns shrink it.
func (m *Machine) room() int {
	room := m.window() / minDepth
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
