package format

import (
	"bytes"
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
	tagKeep    = 1
	tagCustody = 2
	tagRoster  = 3

	maxPublicFields     = 16
	maxPublicFieldBytes = 256
)

// Public is the part of a transition's Change that operators can read. It is
// optional, and comes before the encrypted part. ChangeHash covers both.
type Public struct {
	Keep    *Keep   // nil lets operators delete every note that the chain has consumed
	Custody Custody // zero until the chain names a recovery key
	Roster  RosterPlace
}

// Keep asks operators to hold on to consumed notes, for a writer that takes over.
type Keep struct {
	After    uint64 // keep the notes that later transitions than this one consumed
	Bookmark uint64 // how far the application has handled; After passes it if too much is unhandled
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
		case f.tag == tagRoster:
			err = codec.Decode(f.value, &p.Roster)
		}
	}
	if err != nil {
		return Public{}, nil, fmt.Errorf("the public part of a transition's change: %w", err)
	}
	return p, encrypted, nil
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
