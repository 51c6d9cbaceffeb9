package chain

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// check is what a replica requires of a signed transition before it appends it:
// it extends the log by one, and consumes only notes that are in this mailbox
// and not yet spent. It spends them if so. A proof that the hidden amounts add
// up would be verified here. Only the term's owner checks the ids that are pruned: see spendsPruned.
func (c *chain) check(t *format.Transition) (*entry, *wire.Problem) {
	if t.Number != c.Tail.Number+1 || t.Previous != c.Tail.Hash {
		return nil, wire.Problemf(wire.Gap, "transition %d does not extend the chain, which ends at %d", t.Number, c.Tail.Number)
	}
	previous := c.last()
	if t.Number > 1 && t.Account != previous.account {
		return nil, wire.Problemf(wire.Invalid, "a chain cannot change its account")
	}
	public := t.Public()
	if !public.Custody.Follows(&previous.custody) {
		return nil, wire.Problemf(wire.Invalid, "a chain cannot drop or change its recovery key, or go back to an earlier key")
	}
	account, problem := c.accountAfter(t, public.Roster, previous.roster)
	if problem != nil {
		return nil, problem
	}
	if clashes := c.spentSet().Spend(t.Consumed, t.Number); clashes != nil {
		return nil, spentAgain(clashes)
	}
	e := &entry{Transition: t}
	stamps, unknown := c.locate(e)
	c.marks = account.AppendMarks(c.marks[:0], t.Account, previous.marks, stamps)
	switch {
	case len(unknown) > 0:
		problem = &wire.Problem{Reason: wire.UnknownNote, Notes: unknown, Detail: "the transition consumes notes that are not in its mailbox"}
	case fromNewcomer(account, t.Account, stamps):
		problem = wire.Problemf(wire.Invalid, "the transition consumes a payment of a desk that joined the account since: upgrade this desk's program")
	case !slices.Equal(t.Marks, c.marks):
		problem = wire.Problemf(wire.Invalid, "the transition's marks are not those of the notes that it consumes")
	default:
		return e, nil
	}
	c.spent.Unspend(c.Tail.Number)
	return nil, problem
}

// locate finds the consumed notes where their sources say. It returns the stamps
// of the outputs among them, and ids that it could not find. A run may be large
// and on disk, so it reads none twice, and stops at the first that it read in vain.
func (c *chain) locate(e *entry) (stamps []*format.Stamp, unknown []format.NoteID) {
	rest, parts := e.Consumed, map[format.Position][]format.Note{}
	e.whole = make([]mailbox.Ref, 0, len(e.Sources))
	for _, source := range e.Sources {
		ids := rest[:source.Count]
		rest = rest[source.Count:]
		if e.Account == (format.Hash{}) && c.findsWhole(e, source.Position, ids) { // a wallet has no marks, and so needs no stamps
			continue
		}
		notes := c.notesAt(e, source, parts)
		if notes == nil {
			unknown = append(unknown, ids...)
			continue
		}
		for _, id := range ids {
			i := 0
			for i < len(notes) && notes[i].ID != id {
				i++
			}
			if i == len(notes) {
				return nil, append(unknown, id)
			}
			if notes[i].Stamp != nil {
				stamps = append(stamps, notes[i].Stamp)
			}
			notes = notes[i+1:]
		}
	}
	return stamps, append(unknown, rest...)
}

// findsWhole lists a run in e if it is known, without reading it, to have just these ids.
func (c *chain) findsWhole(e *entry, p format.Position, ids []format.NoteID) bool {
	ref, found := c.boxes.FindWhole(c.name, p, ids)
	if found {
		c.checked, e.whole = c.checked+ref.Bytes, append(e.whole, ref)
	}
	return found
}

// notesAt returns the notes of a source's run, or nil, and lists the run in e.
// One that is consumed in part may be named again, so parts keeps it, without its bodies.
func (c *chain) notesAt(e *entry, source format.Source, parts map[format.Position][]format.Note) []format.Note {
	if notes := parts[source.Position]; notes != nil {
		return notes
	}
	notes, ref, found := c.boxes.FindIDs(c.name, source.Position)
	if !found {
		return nil
	}
	c.checked += ref.Bytes
	if int(source.Count) == len(notes) {
		e.whole = append(e.whole, ref)
		return notes
	}
	bare := slices.Clone(notes)
	for i := range bare {
		bare[i].Sealed = nil
	}
	e.part, parts[source.Position] = append(e.part, source.Position), bare
	return bare
}

func positions(t *format.Transition) []format.Position {
	ps := make([]format.Position, len(t.Sources))
	for i, source := range t.Sources {
		ps[len(ps)-1-i] = source.Position // the latest first, which covers the rest of its lane
	}
	return ps
}
