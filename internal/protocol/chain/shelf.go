package chain

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	shelfPages = 1024
	placeBytes = 64 // that an item takes in the map and the hints
	roomSize   = 4
	spareParts = 8 // of an item's size, of which its slot has one more
)

// A shelf is a cache of chains' encoded states. They are packed into pages, so the garbage collector need not visit
// each. The oldest page goes first. A chain's next state mostly fits the slot of its last, and so pushes nothing out.
type shelf struct {
	pages    [][]byte // of slots, each after its size. A slot begins with its chain's name.
	first    int      // counts the pages that are gone
	places   map[format.Address]shelfPlace
	pageSize int
	hints    hints
	coder    codec.Coder
}

type shelfPlace struct {
	page, offset uint32
	size         uint32 // of the item, or 0 if that is out of date
}

// newShelf takes about so many bytes, once it is full of items of the usual size.
func newShelf(room, usualSize int) *shelf {
	slotSize := usualSize + usualSize/spareParts
	items := room / (slotSize + placeBytes)
	pageSize := items * slotSize / shelfPages
	return &shelf{places: map[format.Address]shelfPlace{}, pageSize: pageSize, hints: newHints(items)}
}

func firstSlot(page []byte) []byte { return page[roomSize:][:binary.LittleEndian.Uint32(page)] }

func (sh *shelf) slot(at shelfPlace) []byte {
	return firstSlot(sh.pages[at.page-uint32(sh.first)][at.offset:])
}

// find returns a chain's item, valid until the next add, or nil.
func (sh *shelf) find(name format.Address) []byte {
	if at := sh.places[name]; at.size > 0 {
		return sh.slot(at)[:at.size]
	}
	return nil
}

// add returns what find would.
func (sh *shelf) add(s *state) []byte {
	sh.coder.Reset()
	s.Code(&sh.coder)
	name, item := s.Tail.Partition, sh.coder.Encoded()
	at, found := sh.places[name]
	if !found || len(sh.slot(at)) < len(item) {
		at = sh.addSlot(len(item) + len(item)/spareParts)
	}
	at.size = uint32(copy(sh.slot(at), item))
	sh.places[name] = at
	sh.hints.add(name)
	return sh.slot(at)[:at.size]
}

func (sh *shelf) addSlot(size int) shelfPlace {
	if len(sh.pages) == 0 || len(sh.pages[len(sh.pages)-1])+roomSize+size > sh.pageSize {
		sh.addPage()
	}
	last := len(sh.pages) - 1
	page := sh.pages[last]
	sh.pages[last] = append(binary.LittleEndian.AppendUint32(page, uint32(size)), make([]byte, size)...)
	return shelfPlace{page: uint32(sh.first + last), offset: uint32(len(page))}
}

func (sh *shelf) addPage() {
	if len(sh.pages) == shelfPages {
		for page := sh.pages[0]; len(page) > 0; page = page[roomSize+len(firstSlot(page)):] {
			name := format.Address(firstSlot(page))
			if at, found := sh.places[name]; found && at.page == uint32(sh.first) {
				delete(sh.places, name)
				sh.hints.remove(name)
			}
		}
		sh.pages[0], sh.pages, sh.first = nil, sh.pages[1:], sh.first+1
	}
	sh.pages = append(sh.pages, make([]byte, 0, sh.pageSize))
}

// remove keeps the item's slot for the next.
func (sh *shelf) remove(name format.Address) {
	if at := sh.places[name]; at.size > 0 {
		sh.places[name] = shelfPlace{page: at.page, offset: at.offset}
		sh.hints.remove(name)
	}
}

func (sh *shelf) clear() {
	for name := range sh.places {
		sh.hints.remove(name)
	}
	clear(sh.places)
	sh.pages = nil
}
