package history

import (
	"encoding/hex"
	"hash/crc32"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An ID is the last 96 bits of a note's id.
type ID [12]byte

// IDOf shortens a note's id.
func IDOf[N ~[32]byte](id N) ID { return ID(id[20:]) }

// Code implements codec.Value.
func (id *ID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// String returns the end of the full id's text.
func (id ID) String() string { return "…" + hex.EncodeToString(id[:]) }

// A Party is the first 64 bits of a partition's address.
type Party [8]byte

// PartyOf shortens an address.
func PartyOf[A ~[32]byte](address A) Party { return Party(address[:8]) }

// Code implements codec.Value.
func (p *Party) Code(c *codec.Coder) { c.Fixed(p[:]) }

// String returns the start of the full address's text.
func (p Party) String() string {
	var a format.Address
	copy(a[:], p[:])
	return a.String()[:14] + "…"
}

// Content is a checksum of what a note says.
type Content uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ContentOf sums whatever both the sender and the recipient see of a note: its
// opaque payload, or its amount, asset and memo.
func ContentOf(parts ...[]byte) Content {
	var sum uint32
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return Content(sum)
}

// A Note is a direct note or an output, as its sender made it.
type Note struct {
	ID      ID
	Content Content
	To      Party
	Amount  uint64
	Asset   Asset
}

// NoteOf describes a note. An opaque one has no asset, and amount 0.
func NoteOf[N, A ~[32]byte](id N, to A, content Content, asset string, amount uint64) Note {
	return Note{IDOf(id), content, PartyOf(to), amount, AssetOf(asset)}
}

// Code implements codec.Value.
func (n *Note) Code(c *codec.Coder) {
	n.ID.Code(c)
	codec.Uint(c, &n.Content)
	n.To.Code(c)
	codec.Uint(c, &n.Amount)
	c.Fixed(n.Asset[:])
}

// A Send is one call that offered a direct note. Add it when the call ends, or
// as InDoubt when the run does. A note that is offered again gets another row,
// and counts as refused only if all its rows are.
type Send struct {
	Note
	Start, End Time // before the first byte left, and after the outcome was known
	Outcome    Outcome
}

// Code implements codec.Value.
func (s *Send) Code(c *codec.Coder) {
	s.Note.Code(c)
	codec.Uint(c, &s.Start)
	codec.Uint(c, &s.End)
	codec.Uint(c, &s.Outcome)
}

// A Delivery is a note as a recipient saw it. Repeats are fine.
type Delivery struct {
	ID      ID
	Content Content
	Mailbox Party
}

// Code implements codec.Value.
func (d *Delivery) Code(c *codec.Coder) {
	d.ID.Code(c)
	codec.Uint(c, &d.Content)
	d.Mailbox.Code(c)
}

// A Fetch is a one-off read of a mailbox that reached its last page.
type Fetch struct {
	Mailbox    Party
	Start, End Time
	Notes      []ID
}

// Code implements codec.Value.
func (f *Fetch) Code(c *codec.Coder) {
	f.Mailbox.Code(c)
	codec.Uint(c, &f.Start)
	codec.Uint(c, &f.End)
	codec.List(c, &f.Notes, maxBlock)
}
