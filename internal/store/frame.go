package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// A log file holds one frame per round, each padded to whole blocks so that a
// torn write cannot reach an earlier round:
//
//	| salt 8 | CRC-32C of the rest 4 | round 8 | length of the writes 8 | writes | padding |
//	a write: | kind 1 | key length, uvarint | value length, uvarint | key | value |
//
// Files are reused, so old frames and old notes follow the last round. The round
// number tells old frames apart, and the secret salt keeps a note from posing as one.
const (
	blockSize  = 4096
	crcAt      = 8
	roundAt    = 12
	lengthAt   = 20
	headerSize = 28

	readAhead = 2 << 20
)

type salt [8]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func padded(n int) int { return (n + blockSize - 1) &^ (blockSize - 1) }

// A frame is a round's writes, after room for the header, in memory that direct I/O accepts.
type frame []byte

func appendWrite(b []byte, kind byte, key, value []byte) []byte {
	b = binary.AppendUvarint(append(b, kind), uint64(len(key)))
	b = binary.AppendUvarint(b, uint64(len(value)))
	return append(append(b, key...), value...)
}

// appendEncoded is appendWrite for a value of unknown size. It leaves room for
// the longest form of that number, and fills it in once the value is there.
func appendEncoded(b []byte, kind byte, key []byte, value kv.Encoder) []byte {
	const lengthSize = binary.MaxVarintLen32
	b = binary.AppendUvarint(append(b, kind), uint64(len(key)))
	at := len(b)
	b = append(append(b, make([]byte, lengthSize)...), key...)
	before := len(b)
	b = value(b)
	for i := range lengthSize {
		b[at+i] = byte((len(b)-before)>>(7*i)) | 0x80
	}
	b[at+lengthSize-1] &^= 0x80
	return b
}

func alignedBuffer(n int) []byte {
	buf := make([]byte, n+blockSize)
	return buf[-uintptr(unsafe.Pointer(&buf[0]))%blockSize:][:n:n]
}

// finish fills in the header and the padding.
func (f frame) finish(s salt, round uint64) []byte {
	copy(f, s[:])
	binary.BigEndian.PutUint64(f[roundAt:], round)
	binary.BigEndian.PutUint64(f[lengthAt:], uint64(len(f)-headerSize))
	binary.BigEndian.PutUint32(f[crcAt:], crc32.Checksum(f[roundAt:], castagnoli))
	whole := f[:padded(len(f))]
	clear(whole[len(f):])
	return whole
}

func decodeWrites(b []byte, apply func(kind byte, key, value []byte)) error {
	for len(b) > 0 {
		kind := b[0]
		keyLen, n := binary.Uvarint(b[1:])
		valueLen, m := binary.Uvarint(b[1+max(n, 0):])
		b = b[1+max(n, 0)+max(m, 0):]
		if kind < kindPut || kind > kindAdd || n <= 0 || m <= 0 || keyLen > uint64(len(b)) || valueLen > uint64(len(b))-keyLen {
			return damaged("malformed write in the log")
		}
		apply(kind, b[:keyLen], b[keyLen:keyLen+valueLen])
		b = b[keyLen+valueLen:]
	}
	return nil
}

// errNoFrame means that the round a reader expects is not where it would be.
var errNoFrame = errors.New("no intact frame")

// A frameReader reads consecutive rounds from one file.
type frameReader struct {
	file   vfs.File
	size   int64
	salt   salt
	round  uint64 // the next to read
	offset int64  // where it starts
	buf    []byte
	bufAt  int64
}

// roundOf returns the round that a header claims, or 0 if it is no header.
func (r *frameReader) roundOf(header []byte) uint64 {
	if !bytes.HasPrefix(header, r.salt[:]) {
		return 0
	}
	return binary.BigEndian.Uint64(header[roundAt:])
}

// next returns the next round's encoded writes, valid until the next call.
func (r *frameReader) next() ([]byte, error) {
	room := r.size - r.offset - headerSize
	if room < 0 {
		return nil, errNoFrame
	}
	f, err := r.read(r.offset, headerSize)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint64(f[lengthAt:])
	if r.roundOf(f) != r.round || length > uint64(room) {
		return nil, errNoFrame
	}
	f, err = r.read(r.offset, headerSize+int(length))
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(f[roundAt:], castagnoli) != binary.BigEndian.Uint32(f[crcAt:]) {
		return nil, errNoFrame
	}
	r.round++
	r.offset += int64(padded(len(f)))
	return f[headerSize:], nil
}

// read returns n bytes from the start of a block. It reads ahead, in the whole blocks that direct I/O needs.
func (r *frameReader) read(offset int64, n int) ([]byte, error) {
	if offset < r.bufAt || offset+int64(n) > r.bufAt+int64(len(r.buf)) {
		if cap(r.buf) < n {
			r.buf = alignedBuffer(max(padded(n), readAhead))
		}
		got, err := r.file.ReadAt(r.buf[:min(cap(r.buf), padded(int(r.size-offset)))], offset)
		r.buf, r.bufAt = r.buf[:got], offset
		if got < n {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return r.buf[offset-r.bufAt:][:n], nil
}

// checkTail tells a torn last round from a damaged one. A round is written only
// after the one before it is durable, so any later round in the file proves damage.
func (r *frameReader) checkTail() error {
	for offset := r.offset + blockSize; offset+blockSize <= r.size; offset += blockSize {
		header, err := r.read(offset, headerSize)
		if err != nil {
			return err
		}
		if later := r.roundOf(header); later > r.round {
			return damaged("round %d is unreadable, but round %d follows it", r.round, later)
		}
	}
	return nil
}
