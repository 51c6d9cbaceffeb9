package door

import (
	"encoding/binary"
	"errors"
	"slices"

	"noterelay.example/noterelay/internal/format/seal"
)

// The first byte of each message. No TLS record begins with one of them.
const (
	kindCard  = 0xf0 // a wallet asks for the card, or a door shows it
	kindVisit = 0xf1 // a wallet knocks, or a door answers a visit that it has let in
	kindBusy  = 0xf2 // a door turns a visit away
	kindNamed = 0xf3 // a wallet asks for the card, and names the one that it has
)

// Begins reports whether a connection with this first byte is meant for a door.
func Begins(first byte) bool { return first == kindCard || first == kindVisit || first == kindNamed }

const (
	// MaxChunk is the most plaintext in one chunk.
	MaxChunk = 16 << 10
	// MaxPiece is the most that Open needs at once.
	MaxPiece = 8 + MaxChunk + seal.TagBytes

	nonceBytes = 16

	requestLabel = "noterelay/1/visit request\x00"
	replyLabel   = "noterelay/1/visit response"
	loginLabel   = "noterelay/1/visit login"
)

// ErrMalformed reports bytes that are no part of a visit, or were altered. Nothing more can be read after it.
var ErrMalformed = errors.New("the sealed visit is malformed")

// appendLength writes a length as in section 16 of RFC 9000. It must be below 2^30.
func appendLength(out []byte, n int) []byte {
	switch {
	case n < 1<<6:
		return append(out, byte(n))
	case n < 1<<14:
		return binary.BigEndian.AppendUint16(out, uint16(n)|1<<14)
	}
	return binary.BigEndian.AppendUint32(out, uint32(n)|2<<30)
}

// cut returns the bytes that follow a length at the front of data. Used is 0 until all of them have come.
func cut(data []byte, limit uint64) (body []byte, used int, err error) {
	if len(data) == 0 || len(data) < 1<<(data[0]>>6) {
		return nil, 0, nil
	}
	start, length := 1<<(data[0]>>6), uint64(data[0]&0x3f)
	for _, b := range data[1:start] {
		length = length<<8 | uint64(b)
	}
	if length > limit {
		return nil, 0, ErrMalformed
	}
	if end := start + int(length); len(data) >= end {
		return data[start:end], end, nil
	}
	return nil, 0, nil
}

func sealChunks(out, plain []byte, q *seal.Sequence) []byte {
	for part := range slices.Chunk(plain, MaxChunk) {
		out = q.Seal(appendLength(out, len(part)+seal.TagBytes), part, nil)
	}
	return out
}

func openChunk(data []byte, q *seal.Sequence) (plain []byte, used int, err error) {
	sealed, used, err := cut(data, MaxChunk+seal.TagBytes)
	if used == 0 {
		return nil, 0, err
	}
	plain, err = q.Open(sealed, nil)
	if err != nil || len(plain) == 0 {
		return nil, 0, ErrMalformed
	}
	return plain, used, nil
}

// A knock begins a visit. All but its enc and its pass is in HPKE's info, and those two are in the key schedule.
const (
	datedBytes = 1 + len(ID{}) + 8
	knockBytes = datedBytes + 32
)

func infoOf(knock []byte) []byte {
	return append(append(make([]byte, 0, len(requestLabel)+datedBytes), requestLabel...), knock[:datedBytes]...)
}
