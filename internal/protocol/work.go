package protocol

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// About what each kind of work costs a replica. Placement needs only their proportions. They are counted, and
// not timed, so that every operator finds the same loads, whatever its machines.
const (
	noteWork       = 2 * time.Microsecond // to store, and again to consume or to pay out
	kibWork        = 2 * time.Microsecond
	runWork        = 4 * time.Microsecond
	transitionWork = 60 * time.Microsecond
)

// TakeWork returns the work that each shard has made since the last call. It is nil if there was none.
func (c *Core) TakeWork() []time.Duration {
	work := c.work
	c.work = nil
	return work
}

// Home returns the number of the node that is thought to hold an operator's replica of a shard.
func (c *Core) Home(operator uint8, shard format.Shard) uint32 {
	return c.h.Home(operator, shard).Index
}

func (c *Core) addWork(name [32]byte, work time.Duration) {
	if c.work == nil {
		c.work = make([]time.Duration, c.h.Net.Shards)
	}
	c.work[c.h.Net.ShardOf(name)] += work
	c.h.Worked(work)
}

// weigh counts the work in a call that this node serves, or in another operator's message.
func (c *Core) weigh(body codec.Value) {
	switch m := body.(type) {
	case *wire.Send:
		c.weighNotes(m.Notes)
	case *wire.Append:
		for i := range m.Runs {
			c.addWork(m.Runs[i].Mailbox(), runWork)
			c.weighNotes(m.Runs[i].Notes)
		}
	case *wire.Submit:
		c.weighTransition(m.Transition)
	case *wire.Accept:
		for _, t := range m.Entries {
			c.weighTransition(t)
		}
	case *wire.Commit:
		for _, t := range m.Entries {
			c.weighTransition(t)
		}
	}
}

func (c *Core) weighNotes(notes []format.Note) {
	for i := range notes {
		c.addWork(notes[i].To, noteWork+kibWork*time.Duration(notes[i].Size())>>10)
	}
}

func (c *Core) weighTransition(t *format.Transition) {
	c.addWork(t.Partition, transitionWork+noteWork*time.Duration(len(t.Consumed)+2*len(t.Outputs)))
}

// Overloaded reports whether the node's writes are held back, or stand in a queue as long as credit allows.
func (c *Core) Overloaded() bool { return c.Busy() || c.h.Queues() }

// MayPause reports whether a shard can be moved here with no harm to clients. That takes time to copy it, and
// a level majority among the other operators, who serve it while this one cannot.
func (c *Core) MayPause() bool { return c.Level() && !c.Overloaded() && c.h.OthersSuffice() }
