package host

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// An Append or an Accept asks others to store something, and vouches for nothing. So it may
// leave ahead of its sender's fsync, and the two disks work at once. The sender's own
// signature still waits for its disk.
//
// A crash can then leave peers with entries that their writer has forgotten. If it
// wrote other notes to the same places, those peers would sign for notes that they lack.
// It cannot ask what they hold either: an entry may be on a disk that is restored years
// later. So a process first saves that it sends ahead, and the next start leaves its lanes
// for good, as a reboot does. Terms need no such step, since each names its process.

// A LaneRecord says which lanes a disk writes to.
type LaneRecord struct {
	Salt  uint64 // added to a replica's epoch, to name its lane
	Ahead bool   // peers may hold more of those lanes than this disk
}

// Code implements codec.Value.
func (r *LaneRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.Salt)
	c.Bool(&r.Ahead)
}

// loadLanes leaves the last process's lanes, if it sent ahead.
func (h *Host) loadLanes() {
	h.Disk.Load(TableOwnLanes.Key(0), &h.lanes)
	if h.lanes.Ahead {
		h.takeNewLanes()
	}
}

// Lanes are never retired, so a process may leave its own only so often: a few times at once, and then once a day.
const (
	leaveEvery = 24 * time.Hour
	mostLeaves = 8
)

// LeaveLanes has this process write to new lanes from now on, and reports whether it may.
func (h *Host) LeaveLanes() bool {
	if h.leaves.until > h.Now+(mostLeaves-1)*leaveEvery {
		return false
	}
	h.leaves.add(h.Now, 1, leaveEvery, mostLeaves*leaveEvery)
	h.takeNewLanes()
	for _, peers := range h.peers {
		for _, p := range peers {
			p.fresh = true
		}
	}
	return true
}

func (h *Host) takeNewLanes() {
	h.lanes, h.ahead = LaneRecord{Salt: h.Rand.Uint64()}, false
	h.Disk.Save(TableOwnLanes.Key(0), &h.lanes)
}

// Salt is what the names of this process's lanes add to its epochs. It is 0 until a process has left its lanes.
func (h *Host) Salt() uint64 { return h.lanes.Salt }

// OwnLane names the lane that this process writes to in a shard.
func (h *Host) OwnLane(s *Replica) format.Lane {
	return format.Lane{Operator: h.Self.Operator, Epoch: s.Mine() + format.Epoch(h.lanes.Salt)}
}

// GoAhead reports whether mail may leave ahead. If not, it may once the present round is durable.
func (h *Host) GoAhead() bool {
	if !h.lanes.Ahead {
		h.lanes.Ahead = true
		h.Disk.Save(TableOwnLanes.Key(0), &h.lanes)
		saved := h.lanes
		h.AfterSync(func() { h.ahead = h.lanes == saved })
	}
	return h.ahead
}

// SendAhead queues an Append or an Accept for another operator: as urgent mail, if GoAhead holds.
// Urgent mail says nothing of its sender's disk, so a peer could not tell a false one by it.
// It therefore goes only to a peer that has judged this process's disk, and answered.
func (h *Host) SendAhead(to wire.NodeID, m wire.Message) {
	if h.ahead && h.peer(to).echoed != 0 {
		h.post(&h.round.now, to, m)
	} else {
		h.post(&h.round.later, to, m)
	}
}
