package ledger

import (
	"errors"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// LeavingKey holds the format.Leaving that each transition of a desk must state from then on.
// It names the key that signs, so that a thief's record does not stop the key that replaces the stolen one.
func LeavingKey(key format.Key) string {
	signer := key.Signer().Address()
	return "l" + string(signer[:])
}

// FinalKey holds a Final while the desk's chain is final.
const FinalKey = "l"

// Final is what each transition of a final chain must state, until its account has a later version than this.
type Final struct {
	Version uint64
	Leaving format.Leaving
}

// Code implements codec.Value.
func (f *Final) Code(c *codec.Coder) {
	codec.Uint(c, &f.Version)
	f.Leaving.Code(c)
}

// Every HandedKey is at least HandedPrefix, and below HandedEnd.
const (
	HandedPrefix = "g"
	HandedEnd    = HeldPrefix
)

// HandedKey holds a Handed for an output that went to the desk's heir, unless that has come back.
func HandedKey(number uint64, index uint16) string {
	return appendOutput([]byte(HandedPrefix), number, index)
}

// Handed says where to ask whether an output was consumed.
type Handed struct {
	To   format.Address
	Note format.NoteID
}

// Code implements codec.Value.
func (h *Handed) Code(c *codec.Coder) {
	h.To.Code(c)
	h.Note.Code(c)
}

// MaxDebts is the most in one note. It keeps both desks' transitions small enough for operators that are short of space.
const MaxDebts = 400

// A Debt is one record under an OwedKey or a PaidOutKey.
type Debt struct {
	Key string
	Sum Sum
}

func (d *Debt) code(c *codec.Coder) {
	c.Text(&d.Key, maxRecordKey)
	d.Sum.Code(c)
}

// An Estate is the memo of a note by which an earlier release handed records to an heir.
type Estate struct {
	Debts   DebtList
	Keys    []LeftKey
	PaidOut []Debt // the records under a PaidOutKey
}

// Code implements codec.Value. An estate ends its input.
func (e *Estate) Code(c *codec.Coder) {
	e.Debts.Code(c)
	if len(e.Keys)+len(e.PaidOut) > 0 || c.More() {
		codec.List(c, &e.Keys, MaxDebts)
	}
	if len(e.PaidOut) > 0 || c.More() {
		codec.Each(c, &e.PaidOut, MaxDebts, func(c *codec.Coder, paid *Debt) {
			paid.code(c)
			if c.Decoding() && !strings.HasPrefix(paid.Key, PaidOutPrefix) {
				c.Fail(errors.New("it is no record of payouts"))
			}
		})
	}
}

// Every PaidOutKey is at least PaidOutPrefix, and below PaidOutEnd.
const (
	PaidOutPrefix = "u"
	PaidOutEnd    = "v"
)

// AddsUpMark stands between the tags and the salt of a desk's transition that has added up its payouts.
const AddsUpMark = 1

// AddsUp reports whether the record under a TagsKey has that mark. Those of earlier releases do not.
func AddsUp(tags []byte) bool { return len(tags) > SaltBytes && (len(tags)-SaltBytes)%TagBytes == 1 }

// PayoutsOf begins the keys of the records of a desk's payouts. A byte follows, which is 0 except in those about earlier releases.
func PayoutsOf(desk format.Address) string { return PaidOutPrefix + string(desk[:16]) }

// PaidOutKey holds the Sum of a desk's payouts to a bank that have not come back. The desk is this one, or one whose heir it is.
func PaidOutKey(desk, bank format.Address, asset string) string {
	return PayoutsOf(desk) + "\x00" + string(bank[:16]) + asset
}

// Every OutputKeyKey is at least OutputKeyPrefix, and below OutputKeyEnd.
const (
	OutputKeyPrefix = "k"
	OutputKeyEnd    = "l"
)

// OutputKeyKey holds the key that opens a desk's outputs: this one's while it needs an heir and has not handed that over,
// or that of a desk whose heir it is.
func OutputKeyKey(desk format.Address) string { return OutputKeyPrefix + string(desk[:]) }

// A LeftKey is one record under an OutputKeyKey.
type LeftKey struct {
	Desk format.Address
	Key  [32]byte
}

// Code implements codec.Value.
func (k *LeftKey) Code(c *codec.Coder) {
	k.Desk.Code(c)
	c.Fixed(k.Key[:])
}

// A DebtList is the debts of an Estate.
type DebtList []Debt

// Code implements codec.Value.
func (d *DebtList) Code(c *codec.Coder) {
	codec.Each(c, (*[]Debt)(d), MaxDebts, func(c *codec.Coder, debt *Debt) {
		debt.code(c)
		if c.Decoding() && (!strings.HasPrefix(debt.Key, OwedPrefix) || debt.Sum == Sum{}) {
			c.Fail(errors.New("it is no record of a debt"))
		}
	})
}

// SaltBytes is the length of the salt that a transition's outputs are sealed with. It follows their tags.
const SaltBytes = len(format.Salt{})

// SaltOf returns the salt in the record under a TagsKey. For one of format 2, which has none, the result opens nothing.
func SaltOf(tags []byte) []byte { return tags[max(len(tags)-SaltBytes, 0):] }
