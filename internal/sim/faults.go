package sim

import (
	"time"

	"noterelay.example/noterelay/internal/sim/disk"
)

// Crash kills the process. A round that is not durable yet is lost, and the write counter stays.
func (n *Node) Crash() {
	if n.Up() {
		n.note("crash")
		n.end()
	}
}

func (n *Node) end() {
	for _, n := range n.Mates() {
		if n.machine != nil {
			n.machine.hangUp()
		}
		n.Core, n.process = nil, process{life: n.life + 1}
		n.disk.Reset(&n.disk.Durable)
	}
}

// PowerCut is a Crash that also loses the write counter, unless that is durable. After a Stop, it is a reboot.
func (n *Node) PowerCut() {
	n.Crash()
	n.note("power cut")
	for _, n := range n.Mates() {
		n.rebooted = n.DurableCounter
		if !n.DurableCounter {
			n.counter = nil
		}
	}
}

// Wipe crashes the node and empties its disk.
func (n *Node) Wipe() { n.replaceDisk("wipe", new(disk.Image)) }

// FoundAgain is Wipe, and then the administrator's mistake of making another first disk.
func (n *Node) FoundAgain() {
	n.Wipe()
	n.found()
}

// Snapshot copies what is durable on the disk.
func (n *Node) Snapshot() *disk.Image {
	image := n.disk.Durable.Clone()
	n.imaged[image] = n.net.Handovers()
	return image
}

// RollBack crashes the node and restores a Snapshot. The write counter stays, unless there is a PowerCut too.
func (n *Node) RollBack(snapshot *disk.Image) { n.replaceDisk("roll back", snapshot) }

func (n *Node) replaceDisk(fault string, image *disk.Image) {
	n.Crash()
	n.note(fault)
	n.disk.Reset(image)
	n.readFile()
	n.adopt(n.imaged[image])
	n.swapped = true
	n.Durable.Replaced()
}

// A Point is a moment in a round that wrote.
type Point uint8

// The points at which CrashAt can strike. The round's mail has not left at any of them.
const (
	BeforeFsync  Point = iota // the round is lost
	AfterFsync                // it is durable, and the write counter has not heard
	AfterCounter              // the write counter has heard
)

var pointNames = [...]string{"crash before fsync", "crash after fsync", "crash after the write counter"}

// CrashAt crashes a running node when it next reaches a point, and then calls then, which may be nil.
func (n *Node) CrashAt(at Point, then func()) {
	if !n.Up() {
		return
	}
	n.trap = func(p Point) bool {
		if p != at {
			return false
		}
		n.note(pointNames[at])
		n.Crash()
		if then != nil {
			n.w.After(0, then)
		}
		return true
	}
}

// Disarm cancels CrashAt.
func (n *Node) Disarm() { n.trap = nil }

func (n *Node) trips(p Point) bool { return n.trap != nil && n.trap(p) }

// Pause freezes the process. Its input waits, and its clock runs on.
func (n *Node) Pause() {
	if n.Up() {
		n.note("pause")
		n.paused = true
	}
}

// LoseTime takes some of a Pause off the node's clock, as when a virtual machine is suspended.
func (n *Node) LoseTime(d time.Duration) { n.epoch += d }

// Resume ends a Pause.
func (n *Node) Resume() {
	if !n.paused {
		return
	}
	n.note("resume")
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	n.stir()
	for _, step := range backlog {
		n.tell(step)
	}
}

// StallDisk holds back every fsync until ResumeDisk or a crash. The process runs on.
func (n *Node) StallDisk() {
	if n.Up() {
		n.note("stall disk")
		n.stalled = true
	}
}

// ResumeDisk ends a StallDisk.
func (n *Node) ResumeDisk() {
	fsync := n.fsync
	n.stalled, n.fsync = false, nil
	if fsync != nil {
		n.note("resume disk")
		n.w.Guard(fsync)
	}
}

// Stuck reports whether the process is paused or its disk is stalled, so that mail may be waiting to leave.
func (n *Node) Stuck() bool { return n.paused || n.stalled }

// JumpClock moves the node's clock, forwards or backwards.
func (n *Node) JumpClock(d time.Duration) {
	n.note("clock jump")
	n.epoch -= d
	n.stirUntil(n.w.Now - min(d, 0)) // its timers stand still until its clock is back where it was
	n.tell(func() {})
}

// HasCounter reports whether the machine has a write counter: it has saved a round since its last PowerCut.
func (n *Node) HasCounter() bool { return n.counter != nil }
