// Package keyed has the formats that make an idempotency key mean one note on any
// machine that holds the sender's key. docs/internals/encoding.md has the exact bytes.
package keyed

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
)

var drawn = regexp.MustCompile(`^nrid1\.([0-9a-f]{12})[0-9a-f]{32}$`)

var drawnToPay = regexp.MustCompile(`^nrpay1\.[0-9a-f]{32}$`)

// DrawPayID returns a new idempotency key for a payment from a balance.
func DrawPayID() string { return "nrpay1." + draw() }

// IsPayID reports whether DrawPayID could have made id.
func IsPayID(id string) bool { return drawnToPay.MatchString(id) }

const voidPrefix = "nrvoid1."

// DrawVoidID returns an idempotency key that every client refuses. It is given out in place of a
// drawn one that was refused in an outage, of which only its own state folder could know.
func DrawVoidID() string { return voidPrefix + draw() }

// IsVoid reports whether DrawVoidID could have made id.
func IsVoid(id string) bool { return strings.HasPrefix(id, voidPrefix) }

// DrawID returns a new idempotency key for a direct note. It carries its time.
func DrawID(now time.Time) string { return fmt.Sprintf("nrid1.%012x%s", now.UnixMilli(), draw()) }

func draw() string { return randomHex(16) }

// An id that is bound to its terms ends in a tag of them, and then in boundMark.
const (
	boundMark = "ffffffff"
	tagBytes  = 6
	tagAt     = len("nrid1.") + 24
)

// DrawBoundID is DrawID for a note whose terms are known. Every holder of owner can tell that no other note may have it.
func DrawBoundID(net *format.Network, owner format.Key, now time.Time, terms format.Hash) string {
	return Bind(net, owner, DrawID(now), terms)
}

// IsBound reports whether DrawBoundID could have made id.
func IsBound(id string) bool { return drawn.MatchString(id) && strings.HasSuffix(id, boundMark) }

// Bind returns a drawn id as it reads when bound to these terms.
func Bind(net *format.Network, owner format.Key, id string, terms format.Hash) string {
	seed := owner.Seed()
	tag := net.Digest("drawn id", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Fixed([]byte(id[:tagAt]))
		terms.Code(c)
	})
	return id[:tagAt] + hex.EncodeToString(tag[:tagBytes]) + boundMark
}

// Refusal returns what stands for a payment's terms where its idempotency key is refused, and the other way round.
// A reader that knows no refusals takes the key for another payment's, and so neither pays it nor calls it saved.
func Refusal(terms format.Hash) format.Hash {
	for i := range terms {
		terms[i] = ^terms[i]
	}
	return terms
}

// AnyTerms stands for the terms of whoever closes an id without knowing what it is for, as a cancel does.
var AnyTerms = Refusal(format.Hash{})

// Match reports whether two uses of an id can be the same.
func Match(a, b format.Hash) bool { return a == b || a == AnyTerms || b == AnyTerms }

func randomHex(size int) string {
	bytes := make([]byte, size)
	_, _ = rand.Read(bytes) // documented never to fail
	return hex.EncodeToString(bytes)
}

// TimeOf returns the time that id carries, if DrawID could have made it.
func TimeOf(id string) (time.Time, bool) {
	match := drawn.FindStringSubmatch(id)
	if match == nil {
		return time.Time{}, false
	}
	milliseconds, _ := strconv.ParseInt(match[1], 16, 64) // twelve digits always fit
	return time.UnixMilli(milliseconds), true
}

// SideKey returns the key of a side chain: one that holds a small value for owner, and no balance.
// Nobody else can find or write it, and writing it does not disturb the writer of owner's own chain.
func SideKey(net *format.Network, owner format.Key, name string) format.Key {
	seed := owner.Signer().Seed() // which a thief of an earlier key lacks
	return format.KeyFromSeed(net.Digest("side chain", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Text(&name, len(name))
	}))
}

// RecordKey returns the key of the side chain whose transition 1 holds an idempotency key's Record.
func RecordKey(net *format.Network, owner format.Key, id string) format.Key {
	return SideKey(net, owner, "id "+id)
}

// AllIDsKey returns the key of the side chain whose transition 1 holds a Record for all of owner's idempotency keys.
// With Paid, a desk keeps them for its payments. Without, each key's own Record decides. Its other fields are zero.
func AllIDsKey(net *format.Network, owner format.Key) format.Key { return SideKey(net, owner, "ids") }

// Next returns the transition that puts value on a side chain after last, which is zero for an empty one.
func Next(net *format.Network, side format.Key, last *format.Header, value codec.Value) (*format.Transition, error) {
	note := format.NewNote(side.Address(), time.UnixMilli(0), nil)
	if err := seal.Seal(net, side, &note, seal.Content{Memo: codec.Encode(value)}); err != nil {
		return nil, err
	}
	t := &format.Transition{Header: format.Header{Partition: side.Address(), Number: last.Number + 1}, Change: note.Sealed}
	if last.Number > 0 {
		t.Previous = last.Hash(net)
	}
	t.Sign(net, side)
	return t, nil
}

// Open reads the value in the change of a side chain's transition.
func Open(net *format.Network, side format.Key, h *format.Header, change []byte, value codec.Value) error {
	if format.ChangeHash(net, change) != h.ChangeHash {
		return errors.New("the state change of a side chain does not match its header")
	}
	note := format.NewNote(side.Address(), time.UnixMilli(0), nil)
	note.Sealed = change
	opened := seal.NewOpener(net, side).Open([]*format.Note{&note})[0]
	if opened.Err != nil {
		return fmt.Errorf("the value on a side chain cannot be read: %w", opened.Err)
	}
	return codec.Decode(opened.Memo, value)
}

// A Record says what an idempotency key was first used for.
type Record struct {
	Paid  bool        // a payment from the balance, and not a direct note
	Terms format.Hash // the digest of the payment
	To    format.Address
	Note  format.NoteID // for a payment that was not made yet, any bytes by which a writer knows its own record
	Saved bool          // the note was saved before the key was recorded
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	c.Bool(&r.Paid)
	r.Terms.Code(c)
	r.To.Code(c)
	r.Note.Code(c)
	c.Bool(&r.Saved)
}

// Refusing returns the record that follows r if its key is refused.
func (r Record) Refusing() *Record {
	r.Terms = Refusal(r.Terms)
	return &r
}
