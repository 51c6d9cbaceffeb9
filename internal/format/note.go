package format

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

// A NoteID is 6 bytes of creation time, in Unix milliseconds and big-endian,
// and then 26 bytes of a hash over the whole note.
type NoteID [32]byte

const timeBytes = 6

// Code implements codec.Value.
func (id *NoteID) Code(c *codec.Coder) { c.Fixed(id[:]) }

func (id NoteID) String() string { return Hash(id).String() }

// MarshalText returns id in hexadecimal.
func (id NoteID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText reads 64 hexadecimal digits.
func (id *NoteID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }

// Compare orders ids by their bytes, and so by time first.
func (id NoteID) Compare(other NoteID) int {
	if a, b := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(other[:]); a != b { // nearly always
		return cmp.Compare(a, b)
	}
	return bytes.Compare(id[:], other[:])
}

// Time is when the sender says that it made the note. No rule of the operators depends on it.
func (id NoteID) Time() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> (64 - 8*timeBytes)))
}

// A NoteMark is the end of a note's id, which is enough to tell it from the others in one mailbox.
type NoteMark uint64

// Code implements codec.Value.
func (m *NoteMark) Code(c *codec.Coder) {
	var end [8]byte
	binary.LittleEndian.PutUint64(end[:], uint64(*m))
	c.Fixed(end[:])
	if c.Decoding() {
		*m = NoteMark(binary.LittleEndian.Uint64(end[:]))
	}
}

// Mark returns the id's last eight bytes.
func (id NoteID) Mark() NoteMark { return NoteMark(binary.LittleEndian.Uint64(id[len(id)-8:])) }

// A Stamp marks a note as an output, and names the transition that paid it.
type Stamp struct {
	Account   Hash // that the paying chain is bound to; zero for a lone partition
	Partition Address
	Number    uint64
	Index     uint16
}

// Code implements codec.Value.
func (s *Stamp) Code(c *codec.Coder) {
	s.Account.Code(c)
	s.Partition.Code(c)
	codec.Uint(c, &s.Number)
	codec.Uint(c, &s.Index)
}

// A Note is a sealed payload for one partition.
type Note struct {
	ID     NoteID
	To     Address
	Stamp  *Stamp // nil for a direct note
	Sealed []byte
}

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	if m := memoryOf(c); m != nil {
		m.codeNote(c, n)
	} else {
		n.codeWhole(c)
	}
}

func (n *Note) codeWhole(c *codec.Coder) {
	n.ID.Code(c)
	n.To.Code(c)
	codec.SlabOption(c, &n.Stamp)
	c.Bytes(&n.Sealed, MaxSealed)
}

// Size is what the note counts for in quotas and batches.
func (n *Note) Size() int { return len(n.Sealed) + 128 }

// NewNote starts a note. Seal it to its Envelope, and then call Identify.
func NewNote(to Address, created time.Time, stamp *Stamp) Note {
	n := Note{To: to, Stamp: stamp}
	binary.BigEndian.PutUint64(n.ID[:], uint64(created.UnixMilli())<<(64-8*timeBytes))
	return n
}

func (n *Note) codeEnvelope(c *codec.Coder) {
	c.Fixed(n.ID[:timeBytes])
	n.To.Code(c)
	codec.Option(c, &n.Stamp)
}

// Envelope is the digest of a note's open fields, to which its seal is bound.
func (n *Note) Envelope(net *Network) Hash { return net.Digest("envelope", n.codeEnvelope) }

func (n *Note) digest(net *Network) Hash {
	return net.Digest("note", func(c *codec.Coder) {
		n.codeEnvelope(c)
		c.Bytes(&n.Sealed, MaxSealed)
	})
}

// Identify completes the id of a sealed note.
func (n *Note) Identify(net *Network) {
	h := n.digest(net)
	copy(n.ID[timeBytes:], h[:])
}

// CheckNotes checks that each note's id is its own, in this network.
func CheckNotes(net *Network, notes []Note) error {
	for i := range notes {
		if h := notes[i].digest(net); !bytes.HasPrefix(h[:], notes[i].ID[timeBytes:]) {
			return errors.New("a note's id does not match its content or this network")
		}
	}
	return nil
}

// A Lane names the log of the notes that one replica admitted during one epoch.
type Lane struct {
	Operator uint8
	Epoch    Epoch
}

// Code implements codec.Value.
func (l *Lane) Code(c *codec.Coder) {
	codec.Uint(c, &l.Operator)
	codec.Uint(c, &l.Epoch)
}

// Compare orders lanes by operator, and then by epoch.
func (l Lane) Compare(other Lane) int {
	if l.Operator != other.Operator {
		return cmp.Compare(l.Operator, other.Operator)
	}
	return cmp.Compare(l.Epoch, other.Epoch)
}

// A Position is an entry of a lane, counted from 1, or the lane's length.
type Position struct {
	Lane Lane
	Seq  uint64
}

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	p.Lane.Code(c)
	codec.Uint(c, &p.Seq)
}

// MaxRun is the most notes in a Run.
const MaxRun = 256

// A Run is one entry of a lane: notes for one mailbox that were admitted together.
type Run struct {
	Position
	Notes []Note
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	r.Position.Code(c)
	codec.SlabList(c, &r.Notes, MaxRun)
}

// Mailbox is the recipient of all the run's notes.
func (r *Run) Mailbox() Address { return r.Notes[0].To }

// Size adds up the sizes of the run's notes.
func (r *Run) Size() int { return SizeOf(r.Notes) }

// SizeOf adds up the sizes of notes.
func SizeOf(notes []Note) (size int) {
	for i := range notes {
		size += notes[i].Size()
	}
	return size
}

// Check checks all that can be known of a run from the run alone.
func (r *Run) Check(net *Network) error {
	if len(r.Notes) == 0 || r.Seq == 0 || int(r.Lane.Operator) >= len(net.Operators) {
		return errors.New("a run is empty or in no lane")
	}
	for i := range r.Notes {
		if r.Notes[i].To != r.Mailbox() {
			return errors.New("a run mixes mailboxes")
		}
	}
	return CheckNotes(net, r.Notes)
}
