package ledger

import (
	"encoding/binary"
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

// An Estate is the memo of a note that hands records to an heir.
type Estate struct {
	Debts DebtList
	// A hand-over sends each of these in notes of its own, so that an heir of an earlier release can read those before it.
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

// PaidOutSinceKey holds, as a Sum, the number of the first transition whose payouts a desk added up as it made them.
func PaidOutSinceKey(desk format.Address) string { return PaidOutPrefix + string(desk[:16]) }

// IsPaidOutSinceKey reports whether a key is some desk's PaidOutSinceKey.
func IsPaidOutSinceKey(key string) bool {
	return len(key) == len(PaidOutSinceKey(format.Address{})) && key[:len(PaidOutPrefix)] == PaidOutPrefix
}

// PaidOutKey holds the Sum of a desk's payouts to a bank that have not come back: those from that transition on, or the earlier ones.
// The desk is this one, or one whose heir it is.
func PaidOutKey(desk format.Address, earlier bool, bank format.Address, asset string) string {
	era := "\x00"
	if earlier {
		era = "\x01"
	}
	return PaidOutSinceKey(desk) + era + string(bank[:16]) + asset
}

// UnrecordedKey holds a Sum above 0 if a desk may have made payouts to a bank that are in no PaidOutKey.
func UnrecordedKey(desk, bank format.Address) string {
	return PaidOutSinceKey(desk) + "\x02" + string(bank[:16])
}

// DebtlessKey holds a Sum with one bit for each of 128 transitions of a desk. The bit is set if an earlier release
// paid something in that transition, and touched no debt to this payee.
func DebtlessKey(desk, payee format.Address, number uint64) (key string, bit uint) {
	const bits = 128
	return PaidOutSinceKey(desk) + "\x03" + string(binary.BigEndian.AppendUint64(payee[:16], number/bits)), uint(number % bits)
}

// UnowedKey holds a Sum above 0 for one payment of such a transition, until it comes back. The digest is of all that its return says.
func UnowedKey(desk format.Address, digest format.Hash) string {
	return PaidOutSinceKey(desk) + "\x04" + string(digest[:])
}

// AccountedKey holds, as a Sum, the transition up to which a hand-over has put each of the desk's payouts under a PaidOutKey or an UnrecordedKey.
const AccountedKey = "w"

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
