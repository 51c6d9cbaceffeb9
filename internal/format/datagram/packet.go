// Package datagram carries the bytes of a sealed visit in UDP datagrams, in order and once each.
//
// It lies where TCP would, under the seal, and proves nothing but that a wallet is at its address.
// It knows no sockets and reads no clocks. docs/internals/visits.md has the bytes.
package datagram

import "encoding/binary"

const (
	// MaxSize passes any IPv6 path whole.
	MaxSize = 1232
	// HeadSize is what every datagram begins with.
	HeadSize = 1 + len(ID{}) + len(Cookie{})
	// AnswerHeadSize is what comes before the body of a node's answer to an Ask.
	AnswerHeadSize = HeadSize + 2
	// MaxUsual leaves the top bit for Unready.
	MaxUsual uint16 = 1<<15 - 1
	// MaxPiece is the most of the stream that one datagram carries.
	MaxPiece = MaxSize - HeadSize - 4
	// AskSize is the least that an Ask is padded to, so that its answer is not much larger.
	AskSize = 64
	// OnlyReads follows the key in the Ask of a visit that has nothing to write. A busy node turns those away first.
	OnlyReads = 1
	// MaxGain is how many times its size a datagram may be answered with, until its address is proved.
	MaxGain = 3
)

// A Kind says what a datagram holds.
type Kind uint8

// The kinds of datagram.
const (
	Ask     Kind = iota // a wallet asks for the card, or a node answers that
	Opening             // Data of a wallet that has yet to hear from the node's stream
	Data                // a piece of the stream
	Ack                 // which pieces have come
	Moved               // a node gives the cookie for the address that the wallet has now
	End                 // the visit is over, or unknown
)

// The first byte is the mark, these bits, and the kind.
const (
	mark, markBits = 0xc0, 0xc8
	fromNodeBit    = 0x20
	promptBit      = 0x10
	kindBits       = 0x07
)

// SteerAt is the offset of four random bytes that all of one visit's datagrams share.
const SteerAt = 1

// An ID names a visit. Its wallet draws it at random.
type ID [8]byte

// A Packet is one datagram.
type Packet struct {
	Kind     Kind
	FromNode bool
	Prompt   bool // its sender waits for the Ack
	ID       ID
	Cookie   Cookie // that the wallet holds, or that the node gives

	// Of a node's answer to an Ask.
	Usual   uint16 // the milliseconds that its requests have lately taken, up to MaxUsual
	Unready bool   // it is catching up

	Next   uint16 // the first piece that its sender has not read
	Held   uint32 // of an Ack: bit i says that piece Next+i has come
	Number uint16 // of the piece
	Body   []byte
}

// Append appends the datagram.
func (p *Packet) Append(out []byte) []byte {
	first := mark | byte(p.Kind)
	if p.FromNode {
		first |= fromNodeBit
	}
	if p.Prompt {
		first |= promptBit
	}
	out = append(append(append(out, first), p.ID[:]...), p.Cookie[:]...)
	switch p.Kind {
	case Ask:
		if p.Unready {
			out = binary.BigEndian.AppendUint16(out, p.Usual|^MaxUsual)
		} else if p.FromNode {
			out = binary.BigEndian.AppendUint16(out, p.Usual)
		}
	case Opening, Data:
		out = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(out, p.Next), p.Number)
	case Ack:
		out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(out, p.Next), p.Held)
	}
	return append(out, p.Body...)
}

// Parse reports whether a datagram is well formed. The Body is a part of data.
func Parse(data []byte) (p Packet, ok bool) {
	if len(data) < HeadSize || len(data) > MaxSize || data[0]&markBits != mark {
		return p, false
	}
	p.Kind, p.FromNode, p.Prompt = Kind(data[0]&kindBits), data[0]&fromNodeBit != 0, data[0]&promptBit != 0
	p.ID, p.Cookie = ID(data[1:]), Cookie(data[1+len(ID{}):])
	switch rest := data[HeadSize:]; {
	case p.Kind == Ask && !p.FromNode:
		p.Body = rest
		return p, len(data) >= AskSize
	case p.Kind == Ask && len(rest) > 2:
		state := binary.BigEndian.Uint16(rest)
		p.Usual, p.Unready, p.Body = state&MaxUsual, state > MaxUsual, rest[2:]
		return p, true
	case (p.Kind == Data || p.Kind == Opening && !p.FromNode) && len(rest) > 4:
		p.Next, p.Number, p.Body = binary.BigEndian.Uint16(rest), binary.BigEndian.Uint16(rest[2:]), rest[4:]
		return p, true
	case p.Kind == Ack && len(rest) == 6:
		p.Next, p.Held = binary.BigEndian.Uint16(rest), binary.BigEndian.Uint32(rest[2:])
		return p, true
	default:
		return p, len(rest) == 0 && (p.Kind == End || p.Kind == Moved && p.FromNode)
	}
}
