package store

import (
	"bytes"
	"encoding/binary"
)

// A draft is a round's writes as the owner leaves them. Whoever syncs the round
// makes a frame of it, and so does the copying of the large values that were lent.
type draft struct {
	parts []part
	size  int // about that of the frame's writes

	buf  []byte
	done int // bytes of buf that are in parts
}

// A part is some writes as they are in a frame, and then an insert of a lent value, if it has one.
type part struct {
	writes []byte
	key    []byte
	lentValue
}

// add returns the draft's own copies of the key and the value.
func (d *draft) add(kind byte, key, value []byte) (ownKey, ownValue []byte) {
	need := 1 + 2*binary.MaxVarintLen32 + len(key) + len(value)
	if need > cap(d.buf)-len(d.buf) { // a round is largest when the owner has the least time to copy it
		d.endPart(nil, lentValue{})
		d.buf, d.done = make([]byte, 0, max(need, min(2*cap(d.buf), keptFrameSize))), 0
	}
	before := len(d.buf)
	d.buf = appendWrite(d.buf, kind, key, value)
	d.size += len(d.buf) - before
	both := d.buf[len(d.buf)-len(key)-len(value):]
	return both[:len(key)], both[len(key):]
}

func (d *draft) lend(key []byte, value lentValue) {
	d.endPart(bytes.Clone(key), value)
	d.size += len(key) + value.size
}

func (d *draft) endPart(key []byte, value lentValue) {
	d.parts = append(d.parts, part{d.buf[d.done:], key, value})
	d.done = len(d.buf)
}

// frame encodes the round, in the memory of an earlier frame if that has room.
func (d *draft) frame(earlier frame) frame {
	f := earlier
	if cap(f) < headerSize+d.size {
		f = alignedBuffer(padded(headerSize + d.size*3/2))
	}
	f = f[:headerSize]
	room := cap(f)
	for _, p := range d.parts {
		f = append(f, p.writes...)
		if p.encode != nil {
			f = appendEncoded(f, kindInsert, p.key, p.encode)
		}
	}
	f = append(f, d.buf[d.done:]...)
	if cap(f) != room { // a value was larger than its lender said, and append has moved the frame to memory that is not aligned
		f = append(alignedBuffer(padded(len(f)))[:0], f...)
	}
	return f
}

// reset empties the draft for a later round.
func (d *draft) reset() {
	clear(d.parts)
	*d = draft{parts: d.parts[:0], buf: d.buf[:0]}
}
