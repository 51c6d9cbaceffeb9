package money

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// The first release recorded no debts. A desk carries such a balance over with a message to the wallet. That has no share
// for the money, so only the message takes it out of its own balance: once, and only what was ever credited there.

// CarryIDPrefix begins the idempotency key of such a message, which makes it happen once.
const CarryIDPrefix = "nrcarry1."

// Carried is what such a message says.
type Carried struct {
	Amount      uint64
	Uncollected uint64 // the part of Amount that the wallet had not consumed, or had returned
	Notes       string // the NoteMark of each other payment, with spaces between. Only the wallet knows whether it credited them.
}

// MaxNoteMarks is how many fit in a message. It names the latest.
const MaxNoteMarks = 15_000

// NoteMark is enough of a note's id to tell it from a wallet's others.
func NoteMark(id format.NoteID) string { return fmt.Sprintf("%x", id[len(id)-8:]) }

const (
	memoCarriedOver = "the desk carries over an earlier balance of "
	memoUncollected = ", of which the wallet had not collected "
	memoNotes       = ", paid by the notes that end in "
)

var carryMemo = regexp.MustCompile(`^` + memoCarriedOver + `(\d+)(?:` + memoUncollected + `(\d+))?(?:` + memoNotes + `([0-9a-f ]+))?$`)

// CarryMemo returns the message for an amount that is all in the wallet's own balance.
func CarryMemo(amount uint64) []byte { return fmt.Append(nil, memoCarriedOver, amount) }

// Memo returns the message.
func (c Carried) Memo() []byte {
	memo := CarryMemo(c.Amount)
	if c.Uncollected > 0 {
		memo = fmt.Append(memo, memoUncollected, c.Uncollected)
	}
	if c.Notes != "" {
		memo = fmt.Append(memo, memoNotes, c.Notes)
	}
	return memo
}

// CarriedIn is the inverse of Memo.
func CarriedIn(memo []byte) (_ Carried, said bool) {
	parts := carryMemo.FindSubmatch(memo)
	if parts == nil {
		return Carried{}, false
	}
	amount, err := strconv.ParseUint(string(parts[1]), 10, 64)
	uncollected, partErr := strconv.ParseUint("0"+string(parts[2]), 10, 64)
	return Carried{amount, min(uncollected, amount), string(parts[3])}, err == nil && partErr == nil
}

// UncreditedKey, with a NoteMark after it, holds the amount of an earlier payment that a wallet has consumed and not credited,
// since it is owed that. Under the key alone, the sixth release listed the latest of those.
const UncreditedKey = DuesKey + "u"

const maxListed = 256

type uncredited struct {
	mark   string
	amount uint64
}

type uncrediteds []uncredited

func (l *uncrediteds) Code(c *codec.Coder) {
	codec.Each(c, (*[]uncredited)(l), maxListed, func(c *codec.Coder, u *uncredited) {
		c.Text(&u.mark, 16)
		codec.Uint(c, &u.amount)
	})
}

// shortfallKey holds the sum that such messages and the conversion found missing from the wallet's own balance, since it was on its way to a payee.
func shortfallKey(asset string) string { return DuesKey + "s" + asset }

func (f *Facts) isWalletOf(treasury format.Hash) bool {
	_, trusted := f.Trusted[treasury]
	return trusted && f.Account == nil
}

func (d *Draft) noteUncredited(note *Note) {
	if d.facts.isWalletOf(note.Stamp.Account) {
		d.put(UncreditedKey+NoteMark(note.ID), &ledger.Sum{Lo: note.Plain.Amount})
	}
}

// message books an output with no amount.
func (d *Draft) message(stamp *format.Stamp, asset string, memo []byte) Verdict {
	carried, said := CarriedIn(memo)
	if !said || !d.facts.isWalletOf(stamp.Account) {
		return Verdict{}
	}
	credited := amount{Lo: carried.Amount - carried.Uncollected}
	marks := slices.Compact(slices.Sorted(strings.FieldsSeq(carried.Notes)))
	for _, mark := range marks {
		credited = beyond(credited, d.sum(UncreditedKey+mark))
	}
	listed, _ := load[uncrediteds](d, UncreditedKey)
	for _, u := range listed {
		if slices.Contains(marks, u.mark) {
			credited = beyond(credited, amount{Lo: u.amount})
		}
	}
	d.lowerOwn(asset, credited, amount{})
	return Verdict{}
}

// lowerOwn takes money that moves to a teller out of the wallet's own balance. What that lacks is a shortfall, but for a part that may never have been there.
func (d *Draft) lowerOwn(asset string, less, unsure amount) {
	held := d.Balances.Of(asset)
	if short := beyond(beyond(less, held), unsure); !short.IsZero() {
		d.add(shortfallKey(asset), short)
	}
	if d.Balances.Lists(asset) {
		d.setBalance(asset, beyond(held, less))
	}
}

func least(a, b amount) amount {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

// beyond returns by how much a is more than b.
func beyond(a, b amount) amount { return a.Sub(least(a, b)) }

// lessShortfall makes that up from a payment which has come back, and returns the rest.
func (d *Draft) lessShortfall(asset string, back amount) amount {
	short := least(d.sum(shortfallKey(asset)), back)
	if !short.IsZero() {
		d.take(shortfallKey(asset), short)
	}
	return back.Sub(short)
}
