package sim

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim/disk"
)

// Stop tells the process to stop cleanly. Once it has ended, Stop calls then, which may be nil.
// If it crashes first, then is never called.
func (n *Node) Stop(then func()) {
	if !n.Up() || n.stopping {
		return
	}
	n.note("stop")
	for _, n := range n.Mates() {
		n.stopping = true
		n.Steer(func(core *protocol.Core) {
			core.CallRoll(n.DurableCounter)
			core.Stop()
		})
	}
	n.exitOnceStopped(then)
}

func (n *Node) exitOnceStopped(then func()) {
	n.after(5*time.Millisecond, func() {
		if slices.ContainsFunc(n.Mates(), func(n *Node) bool { return !n.Core.Stopped() || n.paused }) {
			n.exitOnceStopped(then)
			return
		}
		n.note("stopped")
		n.end()
		if then != nil {
			then()
		}
	})
}

// Stopping reports whether the process has been told to stop.
func (n *Node) Stopping() bool { return n.stopping }

// A Machine is a disk with its own write counter. Two of them can take turns as one node.
type Machine struct {
	image   *disk.Image
	counter *wire.DiskStamp
}

// Unplug crashes the node, and returns its machine.
func (n *Node) Unplug() Machine {
	n.Crash()
	return Machine{n.Snapshot(), n.counter}
}

// Plug starts the node on a machine.
func (n *Node) Plug(m Machine) {
	n.RollBack(m.image)
	n.counter = m.counter
	n.Start()
}
