package wire

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// FollowGrants is the id of a Follow that asks for Grants too. A Follow gets no reply, so a node that has none ignores it.
const FollowGrants = math.MaxUint64

// A Class of requests has a window of its own, since a node may be too busy for one alone.
type Class uint8

// The classes.
const (
	NotesClass Class = iota // direct notes
	ChainClass              // one writer's transitions, counted by TransitionUnits
	ReadClass               // all reads, but for those that wait for a note
	Classes
)

// The bounds of each class's window, in notes, KiB or requests.
var (
	Narrowest = [Classes]uint32{NotesClass: 8, ChainClass: 32, ReadClass: 2}
	Widest    = [Classes]uint32{NotesClass: 1 << 14, ChainClass: 8 << 10, ReadClass: MaxOpen / 2}
)

// TransitionUnits is what a transition of this size takes of a window: its KiB, and 8 for its signatures and votes.
func TransitionUnits(bytes int) int { return bytes>>10 + 8 }

// Millis is a wait on the wire.
type Millis uint16

// ToMillis rounds a wait down, to a minute at the most.
func ToMillis(d time.Duration) Millis { return Millis(min(max(d, 0), time.Minute).Milliseconds()) }

// Duration returns the wait.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// A Window is what a node grants one connection, for one class.
type Window struct {
	Size   uint32 // how much may be unanswered at once
	Queued Millis // how long this connection's requests wait for admission
}

// A Grant tells a client how much it may send, and where its requests wait. It has ID 0,
// comes ahead of the replies in its frame, and stands until the next.
type Grant struct {
	Windows [Classes]Window
	Disk    Millis // that admitted work waits for this node's disk and loop
	Peers   Millis // and in the queues of the majority, besides the distance
}

// Delay is how long admitted work waits in all.
func (m *Grant) Delay() time.Duration { return m.Disk.Duration() + m.Peers.Duration() }

// Code implements codec.Value.
func (m *Grant) Code(c *codec.Coder) {
	for i := range m.Windows {
		codec.Uint(c, &m.Windows[i].Size)
		codec.Uint(c, &m.Windows[i].Queued)
	}
	codec.Uint(c, &m.Disk)
	codec.Uint(c, &m.Peers)
}
