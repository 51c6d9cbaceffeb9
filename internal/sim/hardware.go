package sim

import (
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Hardware makes a node's work take time, so that it can be overloaded. Such a node runs the real
// turn and admission queue (package turn). What is zero costs nothing, besides the Weather's delays.
type Hardware struct {
	Message, Note time.Duration // of CPU, for each call or message, and for each note or output in it
	Round         time.Duration // of CPU, to close one
	Tick          time.Duration // for which work gathers; default 1 ms. A real node fits it to its strain.

	DiskBytes, DiskOps int // a second

	Uplink int           // bytes a second to each peer
	Place  time.Duration // on a line: mail between two machines takes the difference
	Loss   float64       // of the frames to and from peers and clients, which TCP sends again
}

const (
	opsPerSync  = 9         // as measured on a capped disk, with the file system's journal
	opBytes     = 128 << 10 // that one operation writes, at most
	resendAfter = 200 * time.Millisecond
	staleAfter  = 5 * time.Second // mail that would wait this long for its link is dropped, as in package peer
)

// SetHardware gives the node's work a cost from now on. It may be called again, to change the costs.
func (n *Node) SetHardware(h Hardware) {
	first := n.hardware == nil
	n.hardware = &h
	if first {
		n.tell(func() {})
	}
}

// cost is the CPU time of a call or a message.
func (h *Hardware) cost(body codec.Value) time.Duration {
	notes := 0
	switch b := body.(type) {
	case *wire.Forward:
		return h.cost(b.Body)
	case *wire.Send:
		notes = len(b.Notes)
	case *wire.Submit:
		notes = len(b.Transition.Outputs)
	case *wire.Append:
		for _, run := range b.Runs {
			notes += len(run.Notes)
		}
	case *wire.Runs:
		for _, run := range b.Runs {
			notes += len(run.Notes)
		}
	case *wire.Accept:
		for _, t := range b.Entries {
			notes += len(t.Outputs)
		}
	}
	return h.Message + time.Duration(notes)*h.Note
}

// timeFor is how long an amount takes at a rate a second. A rate of 0 has no limit.
func timeFor(amount, rate int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(amount) * time.Second / time.Duration(rate)
}

// writing is how long the disk takes over the closed round.
func (n *Node) writing() time.Duration {
	if n.hardware == nil {
		return 0
	}
	bytes := n.disk.Unsynced()
	n.Written += bytes
	return max(timeFor(bytes, n.hardware.DiskBytes), timeFor(opsPerSync+bytes/opBytes, n.hardware.DiskOps))
}

// resending is how late the node's lossy line makes a frame. Those behind it on its link wait too.
func (n *Node) resending() (late time.Duration) {
	for n.hardware != nil && n.w.Chance(n.hardware.Loss) {
		late += resendAfter
	}
	return late
}

// transit returns how long a frame takes to leave for another node, behind those before it, and to cover the distance.
func (n *Node) transit(to *Node, bytes int) (takes time.Duration, sent bool) {
	if n.hardware == nil || to.hardware == nil {
		return 0, true
	}
	l := &n.links[to.place]
	if l.free-n.w.Now > staleAfter {
		return 0, false
	}
	l.free = max(l.free, n.w.Now) + timeFor(bytes, n.hardware.Uplink)
	return l.free - n.w.Now + (n.hardware.Place - to.hardware.Place).Abs() + n.resending() + to.resending(), true
}
