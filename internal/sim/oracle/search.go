package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// How far a note has come.
const (
	unsaved = iota
	saved
	consumed
)

func (o *Oracle) progress(m *wire.Search) uint64 {
	switch n := o.notes[m.Note]; {
	case n == nil || n.To != m.Address || m.Number > 0:
	case n.consumer > 0:
		return consumed
	case n.saved:
		return saved
	}
	return unsaved
}

// found holds a search to what was true when it arrived, and takes "held" as a receipt.
func (c *Call) found(m *wire.Found) {
	asked, told := c.body.(*wire.Search), uint64(unsaved)
	switch n := c.o.notes[asked.Note]; {
	case m.Consumed:
		told = consumed
	case !m.Held:
	case n == nil || asked.Number == 0 && n.To != asked.Address:
		Fail("invented note", "a search finds note %s, which nobody sent there", Short(asked.Note))
	case asked.Number == 0:
		told = saved
		c.o.vouched(n)
	}
	if told < c.floor || told > c.o.progress(asked) {
		Fail("stale read", "a search for note %s says %+v", Short(asked.Note), *m)
	}
}

// Latest returns the note that was last saved for a mailbox.
func (o *Oracle) Latest(mailbox format.Address) (id format.NoteID, found bool) {
	for _, n := range slices.Backward(o.saved) {
		if n.To == mailbox {
			return n.ID, true
		}
	}
	return id, false
}

// SomeSeen returns what a reader could have seen: about half of the notes that wait in a mailbox, and one that never did.
func (o *Oracle) SomeSeen(mailbox format.Address) *wire.Seen {
	seen := &wire.Seen{Number: o.Head(mailbox), Marks: []format.NoteMark{1}}
	for _, n := range o.saved {
		if mark := n.ID.Mark(); n.To == mailbox && n.consumer == 0 && mark%2 == 0 && len(seen.Marks) < wire.MaxSeen {
			seen.Marks = append(seen.Marks, mark)
		}
	}
	return seen
}
