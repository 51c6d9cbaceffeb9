package lane

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A replica that has not heard that a desk is leaving admits direct notes for it, perhaps after the desk's last look at its mailbox.
// That look takes in all that is held by a majority of replicas that have heard. So one of any note's signers either showed it to the desk, or objects to it.
//
// An objection is a zero for the signer's own epoch, in that entry of its Held. The rest of the batch gets its receipts.
// A writer that knows no objections takes that for an old epoch, and counts the signature for nothing.

// LastBarrier is Barrier among the replicas that have committed a desk's chain up to its leaving, as this one must have.
func (l *Lanes) LastBarrier(s *host.Replica, desk format.Address, committed uint64, done func(ok bool)) {
	l.survey(l.of(s), l.h.Others, func(m *wire.Survey) codec.Value {
		return &wire.LastSurvey{OfChain: wire.OfChain{Partition: desk}, Committed: committed, Survey: *m}
	}, done)
}

// objectsTo reports whether an entry that this replica holds has a direct note that comes too late. With a zero id, all its notes count.
func (l *Lanes) objectsTo(s *host.Replica, entry *wire.Repeat) bool {
	consumed := l.Ending(s, entry.Mailbox)
	if consumed == nil {
		return false
	}
	run, _ := l.boxes.Find(entry.Mailbox, entry.Position) // it is gone if it is consumed
	return slices.ContainsFunc(run.Notes, func(n format.Note) bool {
		return n.Stamp == nil && (entry.ID == format.NoteID{} || entry.ID == n.ID) && !consumed(n.ID)
	})
}

// epochsFor returns what a Held says of an entry.
func (l *Lanes) epochsFor(s *host.Replica, entry *wire.Repeat) format.Epochs {
	epochs := s.Epochs()
	if l.objectsTo(s, entry) {
		epochs = slices.Clone(epochs)
		epochs[l.h.Self.Operator] = 0
	}
	return epochs
}

func objects(m *wire.Held, entry int) bool {
	return m != nil && m.Epochs[entry][m.Attestation.Operator] == 0
}

// objected returns the places in a batch of the notes that a signer objects to. A run's other notes share that, and are sent again.
func (b *batch) objected() (places map[int]bool) {
	for entry, first := 0, 0; entry < len(b.shards); entry++ {
		end := first + 1
		if len(b.Runs) > 0 {
			end = first + len(b.Runs[entry].Notes)
		}
		if slices.ContainsFunc(b.held, func(m *wire.Held) bool { return objects(m, entry) }) {
			if places == nil {
				places = map[int]bool{}
			}
			for place := first; place < end; place++ {
				places[place] = true
			}
		}
		first = end
	}
	return places
}

func tooLate(id format.NoteID) *wire.Problem {
	return wire.Problemf(wire.InDoubt, "the note was admitted as its recipient began to leave its account").About([]format.Note{{ID: id}})
}
