package chain

import (
	"encoding/binary"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	shelfPages = 1024
	placeBytes = 64 // that an item takes in the map and the hints
	lengthSize = 4
)

// A shelf is a cache of chains' encoded states. They are packed into pages, so the garbage collector need not visit
// each. The oldest page goes first.
type shelf struct {
	pages    [][]byte // of items, each after its length. An item begins with its chain's name, and never changes.
	first    int      // counts the pages that are gone
	places   map[format.Address]shelfPlace
	pageSize int
	hints    hints
	coder    codec.Coder
}

type shelfPlace struct{ page, offset uint32 }

// newShelf takes about so many bytes, once it is full of items of the usual size.
func newShelf(room, usualSize int) *shelf {
	items := room / (usualSize + placeBytes)
	pageSize := items * usualSize / shelfPages
	return &shelf{places: map[format.Address]shelfPlace{}, pageSize: pageSize, hints: newHints(items)}
}

func itemAt(page []byte) []byte { return page[lengthSize:][:binary.LittleEndian.Uint32(page)] }

// find returns a chain's item, or nil.
func (sh *shelf) find(name format.Address) []byte {
	at, found := sh.places[name]
	if !found {
		return nil
	}
	return itemAt(sh.pages[at.page-uint32(sh.first)][at.offset:])
}

// add returns the item of a state.
func (sh *shelf) add(s *state) []byte {
	sh.coder.Reset()
	s.Code(&sh.coder)
	item := sh.coder.Encoded()
	if len(sh.pages) == 0 || len(sh.pages[len(sh.pages)-1])+lengthSize+len(item) > sh.pageSize {
		sh.addPage()
	}
	last := len(sh.pages) - 1
	offset := len(sh.pages[last])
	sh.pages[last] = append(binary.LittleEndian.AppendUint32(sh.pages[last], uint32(len(item))), item...)
	sh.places[s.Tail.Partition] = shelfPlace{uint32(sh.first + last), uint32(offset)}
	sh.hints.add(s.Tail.Partition)
	return itemAt(sh.pages[last][offset:])
}

func (sh *shelf) addPage() {
	if len(sh.pages) == shelfPages {
		for page := sh.pages[0]; len(page) > 0; page = page[lengthSize+len(itemAt(page)):] {
			name := format.Address(itemAt(page))
			if at, found := sh.places[name]; found && at.page == uint32(sh.first) {
				sh.remove(name)
			}
		}
		sh.pages[0], sh.pages, sh.first = nil, sh.pages[1:], sh.first+1
	}
	sh.pages = append(sh.pages, make([]byte, 0, sh.pageSize))
}

func (sh *shelf) remove(name format.Address) {
	delete(sh.places, name)
	sh.hints.remove(name)
}

func (sh *shelf) clear() {
	for name := range sh.places {
		sh.remove(name)
	}
	sh.pages = nil
}
