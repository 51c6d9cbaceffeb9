package wire

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// FollowGrants is the id of a Follow that asks for Grants too. A Follow gets no reply, so a node that has none ignores it.
const FollowGrants = math.MaxUint64

// A Class of requests has a queue of its own, since a node may be too busy for one alone.
type Class uint8

// The classes. A writer bounds its own pipeline, so transitions have no window.
const (
	NotesClass Class = iota // direct notes
	ReadClass               // all reads, but for those that wait for a note
	ChainClass              // claims and transitions
	Classes
)

// The bounds of a window, in notes or in requests.
var (
	Narrowest = [ChainClass]uint32{NotesClass: 8, ReadClass: 2}
	Widest    = [ChainClass]uint32{NotesClass: 1 << 14, ReadClass: MaxOpen / 2}
)

// Millis is a wait on the wire.
type Millis uint16

// ToMillis rounds a wait down, to a minute at the most.
func ToMillis(d time.Duration) Millis { return Millis(min(max(d, 0), time.Minute).Milliseconds()) }

// Duration returns the wait.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// A Grant tells a client how much it may send, and where its requests wait. It has ID 0,
// comes ahead of the replies in its frame, and stands until the next.
type Grant struct {
	Windows [ChainClass]uint32 // how much may be unanswered at once
	Queued  [Classes]Millis    // how long this connection's requests wait for admission
	Disk    Millis             // that admitted work waits for this node's disk and loop
	Peers   Millis             // and in the queues of the majority, besides the distance
	Gather  Millis             // how long the node would have a writer let its payments gather
}

// Delay is how long admitted work waits in all.
func (m *Grant) Delay() time.Duration { return m.Disk.Duration() + m.Peers.Duration() }

// Code implements codec.Value.
func (m *Grant) Code(c *codec.Coder) {
	for i := range m.Windows {
		codec.Uint(c, &m.Windows[i])
	}
	for i := range m.Queued {
		codec.Uint(c, &m.Queued[i])
	}
	codec.Uint(c, &m.Disk)
	codec.Uint(c, &m.Peers)
	codec.Uint(c, &m.Gather)
}
