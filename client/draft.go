package client

import (
	"cmp"
	"fmt"
	"strings"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// What a draft's change may hold. Each limit leaves room for the step that passes it.
const (
	maxSizeForNotes    = format.MaxChange * 3 / 4
	maxSizeForPayments = format.MaxChange * 7 / 8
	lowDiskSize        = 32 << 10 // operators that are short of space take transitions of up to 64 KiB
)

// A draft is the next transition. The rules in internal/money book its notes and payments, and it lists
// in an Event what they came to. It has no clock, and reads only the register.
type draft struct {
	*money.Draft
	terms
	event *Event
	facts *money.Facts

	prefetched   map[string][]byte // committed records that were read in one pass
	returns      returnAllowance
	listed       int          // of the Outputs are in the event
	paidAsWallet bool         // a note has shown that this desk has money at a teller
	stepped      bool         // the rules have taken a step
	needs        []money.Need // that payments and duties wait for
	needed       bool         // it is worth signing for its edits alone
	err          error        // which spoils the draft
}

// terms is what a draft must know of its writer.
type terms struct {
	net       *Network
	key       Key
	account   *Account // nil for a lone key
	accountID Hash
	number    uint64   // of the transition
	marks     []uint64 // of the transition before
	teller    bool
	opaque    bool
	lowDisks  bool
	earlier   upgrade.Chain
	answers   answers // for payments and duties
}

// readFunc makes a function a money.Register.
type readFunc func(key string) ([]byte, error)

func (read readFunc) Get(key string) ([]byte, error) { return read(key) }

// load fills in a record, and reports whether there is one. A recovered desk does
// without one that makes no sense, or a thief could have stopped it for good.
func (d *draft) load(key string, record codec.Value) bool {
	value := d.Get(key)
	if value == nil {
		return false
	}
	err := codec.Decode(value, record)
	if err != nil && !wasRecovered(d.key) {
		d.err = cmp.Or(d.err, fmt.Errorf("the register's record %q is damaged: %w", key, err))
	}
	return err == nil && d.err == nil
}

// spoilt returns why the draft must not be signed, or nil.
func (d *draft) spoilt() error { return cmp.Or(d.err, d.Err()) }

// hasRoom reports whether one more small step is sure to fit.
func (d *draft) hasRoom() bool {
	if d.lowDisks {
		return d.Change+d.Sealed < lowDiskSize*3/4
	}
	return d.Change < maxSizeForNotes-lowDiskSize && len(d.Outputs) < format.MaxOutputs/2 && d.Sealed < format.MaxOutputBytes/4
}

// step takes a step of the rules for a payment or a duty. If that Waits, the writer asks, and a later draft has the answer.
func (d *draft) step(rule func() money.Verdict) money.Verdict {
	verdict := d.stepWith(d.answers, rule)
	if verdict.Outcome == money.Waits {
		d.needs = append(d.needs, verdict.Need)
	}
	return verdict
}

// stepWith takes a step, with the answers that hold only for it.
func (d *draft) stepWith(own answers, rule func() money.Verdict) money.Verdict {
	if records := d.Change; !d.stepped && records < lowDiskSize/4 { // the rules take any first step, and a duty's few bytes must not keep one out for ever
		d.Change = 0
		defer func() { d.Change += records }()
	}
	verdict := rule()
	d.stepped = d.stepped || verdict.Done()
	if verdict.Outcome != money.Waits {
		return verdict
	}
	need := verdict.Need
	answer, answered := own[need]
	switch {
	case need.Question == money.Joined && d.hasJoined(need.Desk):
		answer = money.Answer{Yes: true}
	case need.Question == money.EstateIn && d.Get(ledger.OutputKeyKey(need.Desk)) != nil: // as in checkEstateIn
		defer delete(d.facts.Answers, need)
	case answered:
		defer delete(d.facts.Answers, need)
	default:
		return verdict
	}
	d.facts.Answers[need] = answer
	return d.stepWith(own, rule)
}

// hasJoined reports whether a member's own chain shows that an address is of its account.
func (d *draft) hasJoined(a Address) bool {
	i := d.account.Index(a)
	return a == d.key.Address() || 0 <= i && i < len(d.marks) && d.marks[i] > 0
}

// consume books a note. Unless the verdict is Done, nothing has changed.
func (d *draft) consume(note *Incoming) money.Verdict {
	if d.opaque {
		return d.consumeOpaque(note)
	}
	d.listOutputs(false)
	before := d.Balances.Of(note.Asset)
	verdict := d.stepWith(note.answers, func() money.Verdict { return d.book(note.opened) })
	if !verdict.Done() {
		return verdict
	}
	passedOn := d.account != nil && !d.teller && note.Amount > 0 && d.Balances.Of(note.Asset) == before
	if note.Discarded == reasonBounceSealed && note.opened.Slip != nil { // its key came after the note was fetched
		note.describeBounced(note.opened.Slip)
		passedOn = note.For != nil
	} else if note.Discarded == reasonBounceSealed && note.opened.Plain != nil {
		note.describeBouncedPlain(note.opened.Plain)
		passedOn = note.For != nil
	}
	d.forgetHanded(note.opened.Bounce)
	if d.account != nil && note.Kind == KindAdvice { // a member has no account at a teller
		note.Advice, note.unvetted, note.Discarded = nil, nil, reasonAdvice
	}
	note.conclude(verdict, passedOn)
	d.recordFate(note, verdict)
	d.listOutputs(d.teller && (note.Kind == KindOrder || note.Kind == KindRecall || note.Stamp.IsBounce() && note.Amount == 0))
	d.list(note)
	return verdict
}

// consumeOpaque credits whatever amount Accept has given a note.
func (d *draft) consumeOpaque(note *Incoming) money.Verdict {
	if len(d.event.Received) > 0 && !d.hasRoom() {
		return money.Verdict{Outcome: money.NoRoom}
	}
	if note.Discarded == "" && note.Amount > 0 {
		if len(d.Balances) >= ledger.MaxOpenAssets && !d.Balances.Lists(note.Asset) {
			note.Discarded = slip.ManyAssets.String()
		} else if err := d.Balances.Credit(note.Asset, note.Amount); err != nil {
			note.Discarded = err.Error()
		}
		d.Change += len(note.Asset) + balanceBytes
	}
	d.list(note)
	return money.Verdict{}
}

// balanceBytes is what a balance takes in a change, besides its asset's name.
const balanceBytes = 21

func (d *draft) list(note *Incoming) {
	if note.Discarded != "" {
		note.Discarded = clipReason(note.Discarded)
		d.Change += len(note.Discarded) + 8
	}
	note.booked()
	d.Change += noteRecordBytes(note.claimed())
	d.event.Received = append(d.event.Received, *note)
}

func clipReason(words string) string {
	return strings.ToValidUTF8(words[:min(len(words), ledger.MaxReason)], "")
}

// recordFate lets any state folder find that a payment has come back, or that a direct note was not credited.
func (d *draft) recordFate(note *Incoming, verdict money.Verdict) {
	switch cameBack := verdict.Outcome == money.Credited || verdict.Outcome == money.Suspended; {
	case d.teller || note.Returns == nil || note.Returns.Partition != d.key.Address():
	case note.Declines() && !note.Stamp.IsBounce():
		d.Set(ledger.DeclinedKey(note.From, note.Returns.Note), []byte{1})
	case cameBack && note.Kind == KindReturn:
		var back ledger.CameBack
		d.load(ledger.CameBackKey(note.Ref), &back)
		d.Set(ledger.CameBackKey(note.Ref), codec.Encode(back.With(note.Asset, note.Amount)))
	}
}

// Why a note credits nothing, besides the reasons of the rules.
const (
	reasonPassedOn = "it was passed on"
	reasonDeclined = "it says that a direct note was not credited"
	reasonAdvice   = "it is a teller's advice, and tells of no money that came in"
	reasonRepeat   = "it repeats an order that was paid"
	// A reason for suspense begins with its cause.
	reasonInSuspense = ", and is in suspense until someone settles it"
)

// conclude says what became of a note. With passedOn, any money that it moved has not stayed with this key.
func (n *Incoming) conclude(verdict money.Verdict, passedOn bool) {
	n.Returned = verdict.Outcome == money.SentBack
	saysMore := n.Discarded != "" && n.Discarded != reasonBounceSealed && (verdict.Reason == slip.Unreadable || verdict.Reason == slip.ReplacedKey)
	switch moved := verdict.Outcome == money.Credited || verdict.Outcome == money.Paid; {
	case verdict.Outcome == money.Suspended:
		n.Discarded = wordsOf(verdict.Why) + reasonInSuspense
	case moved && passedOn:
		n.Discarded = reasonPassedOn
		if n.Returns == nil {
			n.Memo = nil // it is not for this desk's software
		}
	case moved:
		n.Discarded = ""
	case n.Declines():
		n.Discarded = reasonDeclined
	case verdict.Why != slip.Why{} && !saysMore:
		n.Discarded = wordsOf(verdict.Why)
	case n.Kind == KindOrder && n.Discarded == "":
		n.Discarded = reasonRepeat
	}
}

func wordsOf(why slip.Why) string { return cmp.Or(why.Words, why.Reason.String()) }
