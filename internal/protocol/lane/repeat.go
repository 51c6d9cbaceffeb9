package lane

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A sender that hears nothing tries again, here or elsewhere, and does so most when the disks are slowest.
// So a node remembers where the latest notes are, whoever admitted them. It writes no second copy of those,
// and asks its peers to sign for the entry that holds the first.
const rememberedNotes = 1 << 17 // at least, and at most twice as many

// places is where the latest notes are. An id is the hash of all of its note, and an entry never changes.
type places struct{ newer, older generation }

// A generation is indexed by the end of each id. Every note is added at every node, and an index of whole ids would outgrow the processor's cache.
type generation struct {
	index map[uint32]uint32
	notes []place
}

type place struct {
	id format.NoteID
	at format.Position
}

func (g *generation) find(id format.NoteID) (at format.Position, found bool) {
	i, found := g.index[endOf(id)]
	if !found || g.notes[i].id != id { // of two ids that end alike, the earlier is forgotten
		return at, false
	}
	return g.notes[i].at, true
}

// endOf is random, while an id begins with its time.
func endOf(id format.NoteID) uint32 { return binary.LittleEndian.Uint32(id[len(id)-4:]) }

func (p *places) find(id format.NoteID) (at format.Position, found bool) {
	at, found = p.newer.find(id)
	if !found {
		at, found = p.older.find(id)
	}
	return at, found
}

func (l *Lanes) remember(id format.NoteID, at format.Position) {
	p := &l.places
	if len(p.newer.notes) >= l.h.Scale(rememberedNotes) {
		clear(p.older.index)
		p.newer, p.older = generation{p.older.index, p.older.notes[:0]}, p.newer
	}
	g := &p.newer
	if g.index == nil {
		g.index = map[uint32]uint32{}
	}
	g.index[endOf(id)] = uint32(len(g.notes))
	g.notes = append(g.notes, place{id, at})
}

// forgetPlaces runs at each new epoch. A disk that proves false may have put notes where its peers hold others.
func (l *Lanes) forgetPlaces(_ *host.Replica, operator uint8) {
	if !l.h.Others(operator) {
		l.places = places{}
	}
}

// sift leaves in a run the notes that are in no lane yet, and returns their callers. It gives the others to repeat.
func (l *Lanes) sift(run *format.Run, callers []host.Caller, repeat func(wire.Repeat, host.Caller)) []host.Caller {
	fresh := 0
	for i := range run.Notes {
		n := &run.Notes[i]
		if at, found := l.places.find(n.ID); found {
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
