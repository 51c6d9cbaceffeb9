package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A large value that was inserted, such as a note, is written once and stays until it is deleted.
// Among the other keys, each compaction would copy it, and it would crowd them out of the cache.
// So the tables hold it as a body, and the map's key holds a pointer to that:
//
//	a body's key: | bodyPrefix 1 | last round of its checkpoint 8 | index in that checkpoint 4 |
//	a pointer:    | salt 8 | the body's key 13 | its size 4 |
//
// A checkpoint's bodies sort after all else, so Pebble puts their files straight into its bottom
// level, and leaves them alone. The secret salt keeps an ordinary value from posing as a pointer.
const (
	bodyOver    = 256 // bytes
	bodyKeySize = 1 + 8 + 4
	pointerSize = len(salt{}) + bodyKeySize + 4
)

// A body says where a large value is.
type body struct {
	round uint64
	index uint32
	size  uint32
}

func (b body) appendKey(buf []byte) []byte {
	buf = binary.BigEndian.AppendUint64(append(buf, bodyPrefix), b.round)
	return binary.BigEndian.AppendUint32(buf, b.index)
}

func (b body) pointer(buf []byte, s salt) []byte {
	return binary.BigEndian.AppendUint32(b.appendKey(append(buf[:0], s[:]...)), b.size)
}

// bodyAt reports whether a value in the tables is a pointer, and to what.
func bodyAt(stored []byte, s salt) (b body, found bool) {
	if len(stored) != pointerSize || !bytes.HasPrefix(stored, s[:]) {
		return b, false
	}
	fields := stored[len(s)+1:]
	return body{binary.BigEndian.Uint64(fields), binary.BigEndian.Uint32(fields[8:]), binary.BigEndian.Uint32(fields[12:])}, true
}

// A bodyReader reads bodies. Its iterator sees only one checkpoint's, or each seek would also read a block of
// the next file in every level, which mostly holds other bodies' deletions.
type bodyReader struct {
	*pebble.Iterator
	round   uint64
	bounded bool
}

// read returns a body, valid until the next call. It is known to be there, so it skips the filters.
func (r *bodyReader) read(b body) ([]byte, error) {
	if !r.bounded || r.round != b.round {
		r.round, r.bounded = b.round, true
		r.SetBounds(body{round: b.round}.appendKey(nil), body{round: b.round + 1}.appendKey(nil))
	}
	value, err := stepTo(r.Iterator, b.appendKey(nil))
	if err == nil && value == nil {
		return nil, damaged("value %d of the checkpoint at round %d is missing", b.index, b.round)
	}
	return value, err
}

// deleteBodies writes the deletions of bodies that nothing points to any more. It ends a file with a checkpoint's
// bodies once that frees enough, so that reclaiming a file's range never rewrites much more than one checkpoint.
func deleteBodies(w *stager, bodies []body) (err error) {
	slices.SortFunc(bodies, func(a, b body) int { return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.index, b.index)) })
	var key []byte
	freed := 0
	for i, b := range bodies {
		if freed >= w.tables.tableBytes/8 && b.round != bodies[i-1].round && err == nil {
			err = w.finish()
			freed = 0
		}
		if err != nil {
			break
		}
		key = b.appendKey(key[:0])
		err = w.delete(key, int(b.size))
		freed += int(b.size)
	}
	return errors.Join(err, w.finish())
}

// families is a set of the first bytes of the map's keys.
type families [256 / 8]byte

func (f *families) has(family byte) bool { return f[family/8]>>(family%8)&1 != 0 }

func (f *families) remove(family byte) { f[family/8] &^= 1 << (family % 8) }

func allFamilies() families { return families(bytes.Repeat([]byte{0xff}, len(families{}))) }

// without returns the families in which a layer inserts no body.
func (f families) without(l *layer) families {
	var key []byte
	for id := entryID(1); id <= l.entries; id++ {
		if e := l.entry(id); e.kind == kindInsert && (e.lent || e.value.size > bodyOver) {
			key = dataKey(key, l.keyOf(id))
			f.remove(familyOf(key))
		}
	}
	return f
}
