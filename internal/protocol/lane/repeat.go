package lane

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A sender that hears nothing tries again, here or elsewhere, and does so most when the disks are slowest.
// So a node remembers where the latest notes are, whoever admitted them. It writes no second copy of those,
// and asks its peers to sign for the entry that holds the first.
const rememberedNotes = 1 << 18

func (l *Lanes) remember(id format.NoteID, at format.Position) {
	l.places.add(id, at, l.h.Scale(rememberedNotes))
}

// forgetPlaces runs at each new epoch. A disk that proves false may have put notes where its peers hold others.
func (l *Lanes) forgetPlaces(_ *host.Replica, operator uint8) {
	if !l.h.Others(operator) {
		l.places = places{}
	}
}

// sift leaves in a run the notes that are in no lane yet, and returns their callers. It gives the others to repeat.
func (l *Lanes) sift(s *host.Replica, run *format.Run, callers []host.Caller, repeat func(wire.Repeat, host.Caller)) []host.Caller {
	fresh := 0
	for i := range run.Notes {
		n := &run.Notes[i]
		if at, found := l.places.find(n.ID); found && !l.forsaken(s, at.Lane) {
			l.load -= n.Size()
			repeat(wire.Repeat{Position: at, Mailbox: n.To, ID: n.ID}, callers[i])
			continue
		}
		l.remember(n.ID, run.Position)
		run.Notes[fresh], callers[fresh] = *n, callers[i]
		fresh++
	}
	run.Notes = run.Notes[:fresh]
	return callers[:fresh]
}

// onRepeats signs for a batch of repeats, once this node holds their entries. The sender does.
func (l *Lanes) onRepeats(from wire.NodeID, m *wire.Append) {
	c := &confirmation{from: from, id: m.ID, root: m.Root}
	for _, r := range m.Repeats {
		s := l.h.ShardOf(r.Mailbox)
		if !s.Current() {
			return
		}
		c.shards, c.ends = append(c.shards, s), append(c.ends, r)
		if ln := l.of(s).lane(r.Lane); ln.length < r.Seq {
			ln.wanted, ln.source = max(ln.wanted, r.Seq), from
			l.pullPages(ln, 1)
		}
	}
	l.confirmSoon(c)
}
