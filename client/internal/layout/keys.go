// Package layout says what a state folder holds: each key of a writer's and of an outbox's store, and how a record is framed.
// Folders of earlier releases must still open, so no key may change its meaning.
package layout

import "encoding/binary"

// The keys of a writer's store.
const (
	HeadKey     = "h" // a committed event, without its notes
	BookmarkKey = "b"
	TrimmedKey  = "t"
	EventPrefix = "e" // and a number: an event, written before its transition is sent
	DraftPrefix = "p" // and a number past the head: the signed transition
	IDPrefix    = "k" // and an idempotency key: an entry

	RecordPrefix = "R" // and a key of the register: its value, as the chain has it
	InheritedKey = "i" // the number up to which the register and all payouts are stored, if that is past the head

	GapKey        = "g" // the transitions whose lasting records are not stored yet, in spite of that number
	UnarchivedKey = "a" // about the weight of a desk's transitions since its last archive
	YoungKey      = "Y" // which generation takes a teller's lasting records
	OlderKey      = "O" // how far the other reaches

	// ReachKey holds the furthest transition that the register has read towards. A standby's is past its head.
	ReachKey = "j"

	CursorKey = "c"

	// KeptKey is present once the chain keeps notes, or this folder has claimed it to have them kept.
	// It holds a kept.Stored, as of this folder's last transition.
	KeptKey = "u"

	// KeepStatedKey is present once a committed transition is known to have asked that all unhandled notes be kept.
	KeepStatedKey = "U"

	// LinesKey is where a wallet's store has the lines of its last visits.
	LinesKey = "l"

	// PrivatePrefix, and an idempotency key, is where releases up to 0.7 counted and refused a wallet's tries.
	PrivatePrefix = "q"

	// PurseKey is where a wallet's store has its purse.
	PurseKey = "P"

	// RefPrefix, and a Ref, is the store's key of the Origin of a payment that this folder made.
	RefPrefix = "r"

	// PayoutPrefix, and a Payout's Key, is the store's key of an inherited payout.
	PayoutPrefix = "o"

	// LegsPrefix, and an idempotency key, holds the legs of a payment whose event is deleted.
	LegsPrefix = "x"

	// PublishedKey is present once the chain has the refusals that an earlier release stored only in this folder.
	PublishedKey = "f"

	// WholeKey holds wholeMark in a folder that this release began, or has compared with the chain.
	WholeKey = "w"

	// SpellingsKey is where a writer's or an outbox's store has the misspelt ids that it has used, once it has looked.
	SpellingsKey = "S"
)

// The keys of an outbox's store. An idempotency key follows each prefix.
const (
	LetterPrefix     = "n"
	LetterEnd        = "o"
	DoubtPrefix      = "d" // lists the letters in doubt
	DoubtEnd         = "e"
	UnrecordedPrefix = "u" // a letter's payment, until the operators have recorded its key
	SenderKey        = "s" // set once checkNotDesk has passed
	EarlierKey       = "v"
)

// Numbered returns a key that sorts by its number.
func Numbered(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// TableEnd returns a key past all those of one of the register's tables.
func TableEnd(table string) string { return string([]byte{table[0] + 1}) }
