package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A draft is a round's writes as the owner leaves them. Whoever syncs the round
// makes a frame of it, and so does the copying of the large values that were lent.
type draft struct {
	writes    []byte // as in a frame, without the lent ones
	lent      []lentWrite
	lentBytes int
}

type lentWrite struct {
	at  int // where it belongs in the other writes
	key []byte
	lentValue
}

// add returns the draft's own copies of the key and the value.
func (d *draft) add(kind byte, key, value []byte) (ownKey, ownValue []byte) {
	need := 1 + 2*binary.MaxVarintLen32 + len(key) + len(value)
	if need > cap(d.writes)-len(d.writes) {
		d.writes = slices.Grow(d.writes, len(d.writes)+need) // append would grow it by only a quarter
	}
	d.writes = appendWrite(d.writes, kind, key, value)
	both := d.writes[len(d.writes)-len(key)-len(value):]
	return both[:len(key)], both[len(key):]
}

func (d *draft) lend(key []byte, value lentValue) {
	d.lent = append(d.lent, lentWrite{len(d.writes), bytes.Clone(key), value})
	d.lentBytes += len(key) + value.size
}

// size is about that of the draft's frame.
func (d *draft) size() int { return headerSize + len(d.writes) + d.lentBytes }

// frame encodes the round, in the memory of an earlier frame if that has room.
func (d *draft) frame(earlier frame) frame {
	f := earlier
	if cap(f) < d.size() {
		f = alignedBuffer(padded(d.size() * 3 / 2))
	}
	f = f[:headerSize]
	room := cap(f)
	done := 0
	for _, w := range d.lent {
		f = append(f, d.writes[done:w.at]...)
		f = appendEncoded(f, kindInsert, w.key, w.encode)
		done = w.at
	}
	f = append(f, d.writes[done:]...)
	if cap(f) != room { // a value was larger than its lender said, and append has moved the frame to memory that is not aligned
		f = append(alignedBuffer(padded(len(f)))[:0], f...)
	}
	return f
}

// reset empties the draft for a later round.
func (d *draft) reset() {
	clear(d.lent)
	*d = draft{writes: d.writes[:0], lent: d.lent[:0]}
}
