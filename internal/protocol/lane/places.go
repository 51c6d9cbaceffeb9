package lane

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
)

// longestSearch bounds what ids that were made to end alike can cost. A note that is passed over is only written again.
const longestSearch = 12

// places is where the latest notes are. An id is the hash of all of its note, and an entry never changes.
//
// Every note is added at every node, and a map would wait for memory each time. Here adding looks at no other note.
type places struct {
	ring   []place
	added  uint64   // notes are numbered from 1
	latest []uint32 // by the end of an id: the low half of the last such note's number
}

type place struct {
	id      format.NoteID
	at      format.Position
	earlier uint32 // what latest held before it
}

// latestOf goes by an id's end, which is random, while it begins with its time.
func (p *places) latestOf(id *format.NoteID) *uint32 {
	return &p.latest[binary.LittleEndian.Uint32(id[len(id)-4:])&uint32(len(p.latest)-1)]
}

// add forgets the oldest note once there are most, which must not change.
func (p *places) add(id format.NoteID, at format.Position, most int) {
	if len(p.ring) < most {
		p.grow(most)
	}
	latest := p.latestOf(&id)
	p.ring[p.added%uint64(len(p.ring))] = place{id, at, *latest}
	p.added++
	*latest = uint32(p.added)
}

func (p *places) grow(most int) {
	if len(p.latest) <= 2*len(p.ring) {
		p.latest = make([]uint32, max(2*len(p.latest), 64))
		p.ring = append(make([]place, 0, min(len(p.latest)/2, most)), p.ring...)
		for i := range p.ring {
			latest := p.latestOf(&p.ring[i].id)
			p.ring[i].earlier, *latest = *latest, uint32(i+1)
		}
	}
	p.ring = append(p.ring, place{})
}

func (p *places) find(id format.NoteID) (at format.Position, found bool) {
	if p.added == 0 {
		return at, false
	}
	number, size := *p.latestOf(&id), uint64(len(p.ring))
	for range longestSearch {
		age := uint64(uint32(p.added) - number)
		if age >= size {
			break
		}
		note := &p.ring[(p.added-1-age)%size]
		if note.id == id {
			return note.at, true
		}
		number = note.earlier
	}
	return at, false
}
