package keyed

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// A wallet can pay from its account in each treasury, and from its own balance. Each of those pays an id
// once, and knows nothing of the others. So an id is bound to one source before anything is sent.

// A Source is where one payment is paid from, and its name there.
type Source struct {
	Treasury format.Hash // zero for the key's own balance
	Ref      slip.Ref
}

// NewSource returns a Source with a new Ref.
func NewSource(treasury format.Hash, now time.Time) Source {
	var drawn slip.Ref
	_, _ = rand.Read(drawn[:]) // documented never to fail
	return Source{treasury, refAt(slip.At(now), drawn[:])}
}

// OrderRef returns the Ref that an id's first record names. If a recovery loses that record and keeps the payment,
// a repeat names the same Ref, and the teller knows it.
func OrderRef(net *format.Network, owner format.Key, id string) slip.Ref {
	seed := owner.First().Seed()
	digest := net.Digest("order ref", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Fixed([]byte(id))
	})
	return refAt(slip.Undated, digest[:])
}

func refAt(t slip.Time, rest []byte) (ref slip.Ref) {
	binary.BigEndian.PutUint64(ref[:], uint64(t)<<16)
	copy(ref[6:], rest)
	ref[6] &= 0x7f // that bit marks the payment of a request
	return ref
}

const sourcedPrefix = "nrpay2."

// The parts of such an id, after its Ref.
const (
	treasuryAt  = len(slip.Ref{})
	sourceTagAt = treasuryAt + 8
)

// NamesSource reports whether Source.ID could have made id.
func NamesSource(id string) bool {
	digits, sourced := strings.CutPrefix(id, sourcedPrefix)
	return sourced && len(digits) == 64 && strings.TrimLeft(digits, "0123456789abcdef") == ""
}

// IsForPayment reports whether id was drawn for a payment, so that no direct note can have it.
func IsForPayment(id string) bool { return IsPayID(id) || NamesSource(id) }

// RefOf returns the Ref in an id that names its source, or else zero.
func RefOf(id string) (ref slip.Ref) {
	if NamesSource(id) {
		_, _ = hex.Decode(ref[:], []byte(id[len(sourcedPrefix):][:2*len(ref)])) // NamesSource has checked the digits
	}
	return ref
}

// ID returns the drawn id of the payment with these terms. It needs no record, since any holder of owner can read its source from it.
func (s Source) ID(net *format.Network, owner format.Key, terms format.Hash) string {
	seed := owner.First().Seed()
	tag := net.Digest("sourced id", func(c *codec.Coder) {
		c.Fixed(seed[:])
		s.Ref.Code(c)
		s.Treasury.Code(c)
		terms.Code(c)
	})
	return sourcedPrefix + s.Ref.String() + hex.EncodeToString(s.Treasury[:8]) + hex.EncodeToString(tag[:8])
}

// Why an id has no source here. Nothing may be sent under it.
var (
	ErrNotSourced    = errors.New("the id names no source")
	ErrOtherPayment  = errors.New("the id was drawn for a different payment, or by another key")
	ErrOtherTreasury = errors.New("the id pays from a treasury that the network file does not trust")
)

// SourceOf reads a drawn id, given the payment's terms and the treasuries that may be its source.
func SourceOf(net *format.Network, owner format.Key, id string, terms format.Hash, treasuries []format.Hash) (Source, error) {
	if !NamesSource(id) {
		return Source{}, ErrNotSourced
	}
	raw, _ := hex.DecodeString(id[len(sourcedPrefix):]) // NamesSource has checked the digits
	err := ErrOtherTreasury
	for _, treasury := range append([]format.Hash{{}}, treasuries...) {
		if !bytes.HasPrefix(treasury[:], raw[treasuryAt:sourceTagAt]) {
			continue
		}
		s := Source{treasury, slip.Ref(raw)}
		if s.ID(net, owner, terms) == id {
			return s, nil
		}
		err = ErrOtherPayment
	}
	return Source{}, err
}

// ClaimedSource returns the account that an id says it pays from, if that is in one of these treasuries. Only SourceOf proves it.
func ClaimedSource(id string, treasuries []format.Hash) (_ Source, found bool) {
	for _, treasury := range treasuries {
		if NamesSource(id) && strings.HasPrefix(id[len(sourcedPrefix)+2*treasuryAt:], hex.EncodeToString(treasury[:8])) {
			return Source{treasury, RefOf(id)}, true
		}
	}
	return Source{}, false
}

// A Binding is the Record of any other id, with the source that its first use chose.
// One with no treasury has the bytes of a Record, so each id that was recorded before stays with the key's own balance.
type Binding struct {
	Record
	Treasury format.Hash
}

// Bind returns the Binding that claims an id for the payment with these terms.
func (s Source) Bind(to format.Address, terms format.Hash) *Binding {
	b := &Binding{Record{Paid: true, Terms: terms, To: to}, s.Treasury}
	copy(b.Note[:], s.Ref[:])
	return b
}

// Code implements codec.Value. A Binding ends its input.
func (b *Binding) Code(c *codec.Coder) {
	b.Record.Code(c)
	if b.Treasury != (format.Hash{}) || c.More() {
		b.Treasury.Code(c)
		if b.Treasury == (format.Hash{}) {
			c.Fail(errors.New("a treasury of zeros must be left out"))
		}
	}
}

// Source returns the source of the payment with these terms, if b is the binding that won.
func (b *Binding) Source(terms format.Hash) (Source, error) {
	if !b.Paid || b.Saved || !Match(b.Terms, terms) {
		return Source{}, slip.OtherTerms
	}
	return Source{b.Treasury, slip.Ref(b.Note[:])}, nil
}
