// Package host is the world as the protocol rules see it: a disk, a clock,
// peers and shards, all as plain data. Nothing here or in the rules does I/O.
//
// Work goes in rounds. The rules write to the disk and queue messages, and no
// queued message leaves before the round's writes are durable. So a rule never
// waits for an fsync, and never vouches for a thing that a crash can undo.
// Only requests to store something may leave sooner: see ahead.go.
package host

import (
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A Host is one node's context. One goroutine owns it.
type Host struct {
	Net     *format.Network
	Self    wire.NodeID
	Disk    *Disk
	Rand    *rand.Rand
	Session uint64        // names this start of the process
	Now     time.Duration // since that start; only progress depends on it

	// Wall is the machine's clock. If it is nil, Clock stands in.
	Wall func() time.Time

	Memory    int  // bytes that the node may use; 0 for no limit
	OwnMemory int  // bytes that it plans with; 0 for plenty
	Full      bool // its disk stores no more notes

	Revoked format.Hash // the digest of the revocations that it holds
	// Bars reports whether those end a token.
	Bars func(format.TokenID, format.Origin) bool

	OnMark func() // runs when the Mark has risen

	Tiers          Tiers
	OnArchiveError func(error) // is told why any Errand failed
	// Owes reports whether a shard lacks some of its history.
	Owes func(format.Shard) bool
	// MayOwe also holds while the archive could have lost some unnoticed.
	MayOwe  func(format.Shard) bool
	archive *pack.Archive

	Trusted  bool // the administrator has vouched for the disk
	Stopping bool // a clean stop has begun

	// OnEpoch hooks run when an operator's replica starts a new life, and
	// OnErase hooks when a shard's state in memory must be forgotten.
	OnEpoch []func(*Replica, uint8)
	OnErase []func(*Replica)

	key             format.Key
	record          diskRecord
	mark            wire.RecoveryMark
	missed          uint64       // the last mark that this process heard of only afterwards
	clocks          []heardClock // by operator
	boot            wire.DiskStamp
	lanes           LaneRecord
	ahead           bool  // that record is durable, and says so
	leaves          meter // of lanes, by this process
	shards          []*Replica
	layout          layout
	astirUntil      []time.Duration    // by shard
	homes           [][]uint32         // by operator and shard; nil puts all on node 0
	peers           [][]*peer          // by operator, in the order of their indexes
	met             map[uint8][]uint32 // what Met has read
	stakes          map[wire.NodeID]*stakes
	hearsay         map[format.Shard]hearsay
	departures      map[format.Shard]departures
	departed        map[wire.NodeID]bool // the nodes that those may list as gone
	speakers        [][]speaker          // by operator and shard
	flow            flow
	woke            time.Duration // when this node was last held up
	thawed          time.Duration // and when for over a second
	closed          time.Duration // when the last round was
	syncing         bool          // that round is not durable yet
	slowSync        time.Duration // when the last slow one ended
	gates           []gate
	probing         bool // for the gates
	timers          timerHeap
	jobs            background
	pages           pages
	listening       listening
	round           round
	repairs, rounds meter
	nonce           uint64
	firstGeneration int // of the network, when this process started
}

// New returns the host of a node. Call Start or Found on it next.
func New(net *format.Network, key format.Key, self wire.NodeID, disk kv.Map, random *rand.Rand) *Host {
	return &Host{
		Net: net, Self: self, Disk: &Disk{m: disk}, Rand: random, key: key,
		Session: random.Uint64() | 1, nonce: random.Uint64() >> 32,
		shards:     make([]*Replica, net.Shards),
		astirUntil: make([]time.Duration, net.Shards),
		homes:      make([][]uint32, len(net.Operators)),
		clocks:     make([]heardClock, len(net.Operators)),
		met:        map[uint8][]uint32{},
		stakes:     map[wire.NodeID]*stakes{},
		hearsay:    map[format.Shard]hearsay{},
		departures: map[format.Shard]departures{},
		departed:   map[wire.NodeID]bool{},
		speakers:   make([][]speaker, len(net.Operators)),
		peers:      make([][]*peer, len(net.Operators)),
	}
}

// Nonce returns a number that matches a reply to its question, across restarts too.
func (h *Host) Nonce() uint64 {
	h.nonce++
	return h.nonce + h.Session>>33<<32
}

// Jitter returns a time between d and 1.5 d.
func (h *Host) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(h.Rand.Int64N(int64(d/2)+1))
}

// Operators is how many there are.
func (h *Host) Operators() uint8 { return uint8(len(h.Net.Operators)) }

// Home returns the node that is thought to hold an operator's replica of a shard.
func (h *Host) Home(operator uint8, shard format.Shard) wire.NodeID {
	if operator == h.Self.Operator && h.shards[shard].Current() {
		return h.Self
	}
	if homes := h.homes[operator]; homes != nil {
		return wire.NodeID{Operator: operator, Index: homes[shard]}
	}
	return wire.NodeID{Operator: operator}
}

// SetHomes replaces the view of an operator's placement. A wrong view costs only time.
func (h *Host) SetHomes(operator uint8, homes []uint32) {
	if !slices.Equal(homes, h.homes[operator]) {
		h.homes[operator] = slices.Clone(homes)
		h.layout.partnersKnown = h.layout.partnersKnown && !h.Others(operator)
	}
}

// LearnHome notes that a node has spoken for its operator's replica of a shard, in its newest epoch.
func (h *Host) LearnHome(node wire.NodeID, shard format.Shard) {
	if h.homes[node.Operator] == nil {
		h.homes[node.Operator] = make([]uint32, h.Net.Shards)
	}
	if home := &h.homes[node.Operator][shard]; *home != node.Index {
		*home, h.layout.partnersKnown = node.Index, false
	}
	h.noteReturn(node.Operator, shard)
}
