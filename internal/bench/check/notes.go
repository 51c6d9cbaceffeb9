package check

import (
	"cmp"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

// A note is one distinct note, and what became of it.
type note struct {
	*history.Note
	origin   *signed      // nil for a direct note
	consumer *signed      // the first commit that consumed it
	due      history.Time // when a receipt or a fetch first showed it in its mailbox
	fate     fate
	appeared bool
}

func (c *checker) note(id history.ID) *note {
	if i, found := c.index[id]; found {
		return &c.notes[i]
	}
	return nil
}

// lookUpEach finds the notes that each row names. A lookup costs several cache
// misses, which is most of the checker's time, so it is done once, and in parallel.
func lookUpEach[T any](c *checker, rows []T, idsOf func(T) []history.ID) [][]*note {
	found := make([][]*note, len(rows))
	inParallel(len(rows), func(i int) {
		ids := idsOf(rows[i])
		found[i] = make([]*note, len(ids))
		for j, id := range ids {
			found[i][j] = c.note(id)
		}
	})
	return found
}

func (c *checker) resolveConsumed() {
	all := slices.Collect(maps.Values(c.signed))
	for i, notes := range lookUpEach(c, all, func(t *signed) []history.ID { return t.Consumed }) {
		all[i].spent = notes
	}
}

func (c *checker) indexNotes() {
	count := c.rec.Sends.Len()
	for _, t := range c.signed {
		count += len(t.Outputs)
	}
	c.notes, c.index = make([]note, 0, count), make(map[history.ID]uint32, count)
	for s := range c.rec.Sends.All() {
		switch s.Outcome {
		case history.Saved:
			n := c.offered(&s.Note, nil, saved)
			n.due = min(n.due, s.End)
		case history.Refused:
			c.offered(&s.Note, nil, refused)
		default:
			c.offered(&s.Note, nil, inDoubt)
		}
	}
	for _, t := range c.signed {
		for i := range t.Outputs {
			c.offered(&t.Outputs[i], t, t.fate)
		}
	}
	c.report.Checked.Notes = len(c.notes)
}

// offered notes one attempt. Rival transitions can carry the very same output.
func (c *checker) offered(sent *history.Note, origin *signed, outcome fate) *note {
	n := c.note(sent.ID)
	if n == nil {
		c.index[sent.ID] = uint32(len(c.notes))
		c.notes = append(c.notes, note{Note: sent, due: history.Never})
		n = &c.notes[len(c.notes)-1]
	}
	if outcome >= n.fate {
		n.fate, n.origin = outcome, origin
	}
	return n
}

// appear judges a sighting of a note in a mailbox. It reports whether the note belongs there.
func (c *checker) appear(id history.ID, n *note, mailbox history.Party, how string) bool {
	switch {
	case n == nil:
		c.violate(Invented, "note %v was %s %v, and nobody sent it", id, how, mailbox)
		return false
	case n.To != mailbox:
		c.violate(Misdelivered, "note %v is for %v, and was %s %v", id, n.To, how, mailbox)
		return false
	case n.appeared:
	case n.fate == refused:
		c.violate(RefusedAppeared, "note %v was refused, and was %s %v", id, how, mailbox)
	case n.fate == beaten:
		c.violate(HalfApplied, "note %v was %s %v, and its %v never committed", id, how, mailbox, n.origin.Step)
	}
	n.appeared = true
	return true
}

func (c *checker) checkDeliveries() {
	chunks := c.rec.Deliveries.Chunks()
	for i, notes := range lookUpEach(c, chunks, idsDelivered) {
		for j, n := range notes {
			if d := &chunks[i][j]; c.appear(d.ID, n, d.Mailbox, "delivered to") && n.Content != d.Content {
				c.violate(Altered, "note %v was delivered to %v with other content than was sent", d.ID, d.Mailbox)
			}
		}
	}
}

func idsDelivered(deliveries []history.Delivery) []history.ID {
	ids := make([]history.ID, len(deliveries))
	for i, d := range deliveries {
		ids[i] = d.ID
	}
	return ids
}

func (c *checker) checkConsumption() {
	c.maybeSpent = map[history.ID]history.Time{}
	for _, t := range c.signed {
		if t.fate != inDoubt {
			continue
		}
		for _, id := range t.Consumed {
			c.maybeSpent[id] = min(t.At, cmp.Or(c.maybeSpent[id], history.Never))
		}
	}
	for _, ch := range c.chains {
		for _, l := range ch.sorted {
			if l.body != nil {
				c.consume(l.body)
			}
		}
	}
}

func (c *checker) consume(t *signed) {
	for i, n := range t.spent {
		switch id := t.Consumed[i]; {
		case !c.appear(id, n, t.Partition, "consumed by"):
		case n.consumer != nil:
			c.violate(ConsumedTwice, "note %v was consumed by %v, and again by transition %d", id, n.consumer.Step, t.Number)
		default:
			n.consumer = t
		}
	}
}

// spentFrom returns the earliest time at which n can have been consumed.
func (c *checker) spentFrom(n *note) history.Time {
	if n.consumer != nil {
		return n.consumer.At
	}
	return cmp.Or(c.maybeSpent[n.ID], history.Never)
}

func (c *checker) checkDrained() {
	drained := map[history.Party]bool{}
	for mailbox := range c.rec.Drained.All() {
		drained[*mailbox] = true
	}
	for i := range c.notes {
		n := &c.notes[i]
		if owed := n.fate == saved || n.fate == inDoubt && n.appeared; !owed || !drained[n.To] {
			continue
		}
		c.report.Checked.Drained++
		if c.spentFrom(n) == history.Never {
			c.violate(Lost, "note %v was saved for %v, who drained the mailbox and never consumed it", n.ID, n.To)
		} else if n.consumer == nil {
			c.report.Checked.Undecided++
		}
	}
}

func setOf(ids []history.ID) map[history.ID]bool {
	set := make(map[history.ID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
