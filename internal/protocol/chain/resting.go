package chain

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	restingRoom  = 96 << 20
	restingBytes = 320 // of memory for a wallet's brief
	restingPages = 1024
)

// resting holds the briefs of the chains that were here last, and are not loaded. A brief is a chain's record without
// its certificate's proof, which is most of it, and which few readers need. To read a record from the tables takes
// longer than all else that the loop does for a fetch.
//
// The briefs are packed into pages, so the garbage collector need not visit each. The oldest page goes first.
type resting struct {
	pages    [][]byte // of briefs, each after its length. A brief begins with its chain's name, and never changes.
	first    int      // counts the pages that are gone
	places   map[format.Address]briefPlace
	pageSize int
	hints    hints
	coder    codec.Coder
}

type briefPlace struct{ page, offset uint32 }

const lengthSize = 2

func newResting(h *host.Host) *resting {
	briefs := h.Scale(restingRoom / restingBytes)
	const placeBytes = 64 // of each brief's share, in the map and the hints
	pageSize := briefs * (restingBytes - placeBytes) / restingPages
	return &resting{places: map[format.Address]briefPlace{}, pageSize: pageSize, hints: newHints(briefs)}
}

func briefAt(page []byte) []byte { return page[lengthSize:][:binary.LittleEndian.Uint16(page)] }

// find returns a chain's brief, or nil.
func (r *resting) find(name format.Address) []byte {
	at, found := r.places[name]
	if !found {
		return nil
	}
	return briefAt(r.pages[at.page-uint32(r.first)][at.offset:])
}

// add returns the brief of a state, which must be what the disk has.
func (r *resting) add(s state) []byte {
	s.Certificate.Proof = nil
	r.coder.Reset()
	s.Code(&r.coder)
	brief := r.coder.Encoded()
	if len(r.pages) == 0 || len(r.pages[len(r.pages)-1])+lengthSize+len(brief) > r.pageSize {
		r.addPage()
	}
	last := len(r.pages) - 1
	offset := len(r.pages[last])
	r.pages[last] = append(binary.LittleEndian.AppendUint16(r.pages[last], uint16(len(brief))), brief...)
	r.places[s.Tail.Partition] = briefPlace{uint32(r.first + last), uint32(offset)}
	r.hints.add(s.Tail.Partition)
	return briefAt(r.pages[last][offset:])
}

func (r *resting) addPage() {
	if len(r.pages) == restingPages {
		for page := r.pages[0]; len(page) > 0; page = page[lengthSize+len(briefAt(page)):] {
			name := format.Address(briefAt(page))
			if at, found := r.places[name]; found && at.page == uint32(r.first) {
				r.remove(name)
			}
		}
		r.pages[0], r.pages, r.first = nil, r.pages[1:], r.first+1
	}
	r.pages = append(r.pages, make([]byte, 0, r.pageSize))
}

func (r *resting) remove(name format.Address) {
	delete(r.places, name)
	r.hints.remove(name)
}

// Purge forgets all.
func (r *resting) Purge() {
	for name := range r.places {
		r.remove(name)
	}
	r.pages = nil
}

// rest takes a chain out of memory, but for its brief. Its record must be saved.
func (c *chain) rest() {
	c.raiseTop(c.name, &c.state)
	c.forget()
	if !c.shard.Erased() {
		c.resting.add(c.state)
	}
}

// briefOf returns the brief of a chain that is not loaded.
func (cs *Chains) briefOf(name format.Address) []byte {
	if brief := cs.resting.find(name); brief != nil {
		return brief
	}
	var s state
	cs.read(name, &s)
	if cs.h.ShardOf(name) == nil { // its record may be about to be erased
		return codec.Encode(&s)
	}
	return cs.resting.add(s)
}
