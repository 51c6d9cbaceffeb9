package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
)

// MaxKeptBytes is the most that an operator keeps of one chain's consumed notes.
const MaxKeptBytes = 1 << 30

// publicPrefix begins a change that has a public part. Any other change begins with 16 random bytes.
const publicPrefix = "noterelay/public"

// The tags of a public part's fields, and its limits. Readers skip tags that they do not know.
const (
	tagKeep     = 1
	tagCustody  = 2
	tagRoster   = 3
	tagJunk     = 4
	tagNotJunk  = 5
	tagLeaving  = 6
	tagSnapshot = 7
	tagSalt     = 8
	tagFinal    = 9
	tagYoung    = 10
	tagRecent   = 11

	maxPublicFields     = 16
	maxPublicFieldBytes = 256
)

// Public is the part of a transition's Change that operators can read. It is
// optional, and comes before the encrypted part. ChangeHash covers both.
type Public struct {
	Keep    *Keep   // nil lets operators delete every note that the chain has consumed
	Custody Custody // zero until the chain names a recovery key
	Roster  RosterPlace
	Leaving *Leaving // nil until the desk begins to leave its account
	Final   bool     // the chain stands still until its account has the version after Roster; see Farewell
	Junk    Junk
	// Young marks the first transition of a member that joins under a release with tellers. It credits no payment of an earlier one.
	Young bool

	Snapshot uint64 // the last transition that repeats a wallet's whole register, or 0
	Salt     Salt   // that a desk's outputs are sealed with, or zero
}

// A Salt is drawn for each transition's outputs. With a key of the payer, it opens them again.
type Salt [16]byte

// MaxJunkMarks is how many of a transition's consumed notes a Junk can speak of.
const MaxJunkMarks = 8 * maxPublicFieldBytes

// Junk names those of a transition's own consumed notes that Keep does not cover. The zero value names none.
type Junk struct {
	Bits []byte // bit i%8 of byte i/8 stands for consumed note i
	Rest Hash   // the SpentHash of the other notes, by which a standby knows that it has them all
}

// Mark names consumed note i, which is below MaxJunkMarks.
func (j *Junk) Mark(i int) {
	for len(j.Bits) <= i/8 {
		j.Bits = append(j.Bits, 0)
	}
	j.Bits[i/8] |= 1 << (i % 8)
}

// Has reports whether consumed note i is junk.
func (j *Junk) Has(i int) bool { return i/8 < len(j.Bits) && j.Bits[i/8]>>(i%8)&1 == 1 }

// Without returns the ids that are not junk, of a row of consumed notes that begins with note first.
func (j *Junk) Without(first int, ids []NoteID) []NoteID {
	if j.Bits == nil {
		return ids
	}
	var rest []NoteID
	for i, id := range ids {
		if !j.Has(first + i) {
			rest = append(rest, id)
		}
	}
	return rest
}

// Keep asks operators to hold on to consumed notes, for a writer that takes over.
type Keep struct {
	After    uint64 // keep the notes that later transitions than this one consumed
	Bookmark uint64 // how far the application has handled; After passes it if too much is unhandled
	Recent   bool   // a writer may let the oldest go to make room. It has a tag of its own, and operators ignore it.
}

// Code implements codec.Value.
func (k *Keep) Code(c *codec.Coder) {
	codec.Uint(c, &k.After)
	codec.Uint(c, &k.Bookmark)
}

type publicField struct {
	tag   uint8
	value []byte
}

type publicFields []publicField

func (l *publicFields) Code(c *codec.Coder) {
	codec.Each(c, (*[]publicField)(l), maxPublicFields, func(c *codec.Coder, f *publicField) {
		codec.Uint(c, &f.tag)
		c.Bytes(&f.value, maxPublicFieldBytes)
	})
}

// Bytes returns what a Change begins with, which is nothing for the zero Public.
func (p Public) Bytes() []byte {
	var fields publicFields
	if p.Keep != nil {
		fields = append(fields, publicField{tagKeep, codec.Encode(p.Keep)})
	}
	if p.Custody != (Custody{}) {
		fields = append(fields, publicField{tagCustody, codec.Encode(&p.Custody)})
	}
	if p.Roster != (RosterPlace{}) {
		fields = append(fields, publicField{tagRoster, codec.Encode(&p.Roster)})
	}
	if p.Junk.Bits != nil {
		fields = append(fields, publicField{tagJunk, p.Junk.Bits}, publicField{tagNotJunk, codec.Encode(&p.Junk.Rest)})
	}
	if p.Leaving != nil {
		fields = append(fields, publicField{tagLeaving, codec.Encode(p.Leaving)})
	}
	if p.Snapshot > 0 {
		fields = append(fields, publicField{tagSnapshot, binary.AppendUvarint(nil, p.Snapshot)})
	}
	if p.Salt != (Salt{}) {
		fields = append(fields, publicField{tagSalt, p.Salt[:]})
	}
	if p.Final {
		fields = append(fields, publicField{tag: tagFinal})
	}
	if p.Young {
		fields = append(fields, publicField{tag: tagYoung})
	}
	if p.Keep != nil && p.Keep.Recent {
		fields = append(fields, publicField{tag: tagRecent})
	}
	if fields == nil {
		return nil
	}
	return codec.Append([]byte(publicPrefix), &fields)
}

// SplitChange returns the two parts of a transition's Change.
func SplitChange(change []byte) (_ Public, encrypted []byte, err error) {
	rest, found := bytes.CutPrefix(change, []byte(publicPrefix))
	if !found {
		return Public{}, change, nil
	}
	var p Public
	var fields publicFields
	encrypted, err = codec.DecodePrefix(rest, &fields)
	for i := 0; err == nil && i < len(fields); i++ {
		switch f := fields[i]; {
		case i > 0 && f.tag <= fields[i-1].tag:
			err = errors.New("its tags do not ascend")
		case f.tag == tagKeep:
			p.Keep = new(Keep)
			err = codec.Decode(f.value, p.Keep)
		case f.tag == tagCustody:
			err = codec.Decode(f.value, &p.Custody)
		case f.tag == tagLeaving:
			p.Leaving = new(Leaving)
			err = codec.Decode(f.value, p.Leaving)
		case f.tag == tagRoster:
			err = codec.Decode(f.value, &p.Roster)
		case f.tag == tagSnapshot: // earlier releases stored anything under this tag, so it cannot be wrong
			p.Snapshot, _ = binary.Uvarint(f.value)
		case f.tag == tagSalt: // likewise
			copy(p.Salt[:], f.value)
		case f.tag == tagFinal:
			p.Final = len(f.value) == 0 // likewise
		case f.tag == tagYoung:
			p.Young = len(f.value) == 0 // likewise
		case f.tag == tagRecent && p.Keep != nil:
			p.Keep.Recent = len(f.value) == 0 // likewise
		case f.tag == tagJunk:
			p.Junk.Bits = f.value
		case f.tag == tagNotJunk:
			err = codec.Decode(f.value, &p.Junk.Rest)
		}
	}
	if err != nil {
		return Public{}, nil, fmt.Errorf("the public part of a transition's change: %w", err)
	}
	return p, encrypted, nil
}

// Public returns the public part of the transition's change. Check refuses one that cannot be read.
func (t *Transition) Public() Public {
	p, _ := t.readPublic()
	return p
}

func (t *Transition) readPublic() (Public, error) {
	if t.public != nil {
		return *t.public, nil
	}
	p, _, err := SplitChange(t.Change)
	return p, err
}

// rememberPublic reads the public part once, since a replica looks at it about ten times.
func (t *Transition) rememberPublic() {
	if t.public != nil || !bytes.HasPrefix(t.Change, []byte(publicPrefix)) {
		return
	}
	if p, err := t.readPublic(); err == nil {
		t.public = &p
	}
}

// KeepsAfter returns the number up to which the chain's consumed notes may be
// deleted, once t is committed. That is t's own unless it asks for some to be kept.
func (t *Transition) KeepsAfter() uint64 {
	p := t.Public()
	if p.Keep == nil {
		return t.Number
	}
	return min(p.Keep.After, t.Number)
}
