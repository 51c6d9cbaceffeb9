package booking

import (
	"cmp"
	"fmt"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// What a draft's change may hold. Each limit leaves room for the step that passes it.
const (
	MaxSizeForNotes    = format.MaxChange * 3 / 4
	MaxSizeForPayments = format.MaxChange * 7 / 8
	LowDiskSize        = 32 << 10 // operators that are short of space take transitions of up to 64 KiB
)

// A Draft is the next transition. The rules in internal/money book its notes and payments, and it lists
// in an Event what they came to. It has no clock, and reads only the register.
type Draft struct {
	*money.Draft
	Terms
	Event *api.Event
	Facts *money.Facts

	Prefetched   map[string][]byte // committed records that were read in one pass
	Returns      ReturnAllowance
	listed       int          // of the Outputs are in the event
	PaidAsWallet bool         // a note has shown that this desk has money at a teller
	stepped      bool         // the rules have taken a step
	Needs        []money.Need // that payments and duties wait for
	Needed       bool         // it is worth signing for its edits alone
	Failure      error        // which spoils the draft
}

// Terms is what a draft must know of its writer.
type Terms struct {
	Net       *format.Network
	Key       format.Key
	Account   *format.Account // nil for a lone key
	AccountID format.Hash
	Number    uint64   // of the transition
	Marks     []uint64 // of the transition before
	Room      int      // bytes of notes and duties, as the writer's line has lately carried
	Teller    bool
	Opaque    bool
	LowDisks  bool
	Earlier   Earlier
	Answers   api.Answers // for payments and duties
}

// Earlier books what depends on the records of earlier releases.
type Earlier interface {
	// BookNote books a note in place of the ordinary rules, if those records concern it.
	BookNote(*Draft, *money.Note) (_ money.Verdict, concerned bool)
	// BookPayment comes before the ordinary rules book a payment. Its error refuses that.
	BookPayment(*Draft, api.Outgoing) error
}

// ReadFunc makes a function a money.Register.
type ReadFunc func(key string) ([]byte, error)

func (read ReadFunc) Get(key string) ([]byte, error) { return read(key) }

// Load fills in a record, and reports whether there is one. A recovered desk does
// without one that makes no sense, or a thief could have stopped it for good.
func (d *Draft) Load(key string, record codec.Value) bool {
	value := d.Get(key)
	if value == nil {
		return false
	}
	err := codec.Decode(value, record)
	if err != nil && !remote.WasRecovered(d.Key) {
		d.Failure = cmp.Or(d.Failure, fmt.Errorf("the register's record %q is damaged: %w", key, err))
	}
	return err == nil && d.Failure == nil
}

// Spoilt returns why the draft must not be signed, or nil.
func (d *Draft) Spoilt() error { return cmp.Or(d.Failure, d.Err()) }

// HasRoom reports whether one more small step is sure to fit.
func (d *Draft) HasRoom() bool {
	if d.LowDisks {
		return d.Change+d.Sealed < LowDiskSize*3/4
	}
	return d.Change < MaxSizeForNotes-LowDiskSize && len(d.Outputs) < format.MaxOutputs/2 && d.Sealed < format.MaxOutputBytes/4
}

// Step takes a step of the rules for a payment or a duty. If that Waits, the writer asks, and a later draft has the answer.
func (d *Draft) Step(rule func() money.Verdict) money.Verdict {
	verdict := d.stepWith(d.Answers, rule)
	if verdict.Outcome == money.Waits {
		d.Needs = append(d.Needs, verdict.Need)
	}
	return verdict
}

// stepWith takes a step, with the answers that hold only for it.
func (d *Draft) stepWith(own api.Answers, rule func() money.Verdict) money.Verdict {
	if records := d.Change; !d.stepped && records < LowDiskSize/4 { // the rules take any first step, and a duty's few bytes must not keep one out for ever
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
	case need.Question == money.Joined && d.HasJoined(need.Desk):
		answer = money.Answer{Yes: true}
	case need.Question == money.EstateIn && d.Get(ledger.OutputKeyKey(need.Desk)) != nil: // as in checkEstateIn
		defer delete(d.Facts.Answers, need)
	case answered:
		defer delete(d.Facts.Answers, need)
	default:
		return verdict
	}
	d.Facts.Answers[need] = answer
	return d.stepWith(own, rule)
}

// HasJoined reports whether a member's own chain shows that an address is of its account.
func (d *Draft) HasJoined(a format.Address) bool {
	i := d.Account.Index(a)
	return a == d.Key.Address() || 0 <= i && i < len(d.Marks) && d.Marks[i] > 0
}

// Consume books a note. Unless the verdict is Done, nothing has changed.
func (d *Draft) Consume(note *api.Incoming) money.Verdict {
	if d.isFull() {
		return money.Verdict{Outcome: money.NoRoom}
	}
	if d.Opaque {
		return d.consumeOpaque(note)
	}
	d.ListOutputs(false)
	before, collected := d.Balances.Of(note.Asset), d.Collected
	verdict := d.stepWith(api.BookingOf(note).Answers, func() money.Verdict { return d.book(api.BookingOf(note).Opened) })
	if !verdict.Done() {
		return verdict
	}
	passedOn := d.Account != nil && !d.Teller && note.Amount > 0 && d.Balances.Of(note.Asset) == before && d.Collected == collected
	if note.Discarded == api.ReasonBounceSealed && api.BookingOf(note).Opened.Slip != nil { // its key came after the note was fetched
		api.DescribeBounced(note, api.BookingOf(note).Opened.Slip)
		passedOn = note.For != nil
	} else if note.Discarded == api.ReasonBounceSealed && api.BookingOf(note).Opened.Plain != nil {
		api.DescribeBouncedPlain(note, api.BookingOf(note).Opened.Plain)
		passedOn = note.For != nil
	}
	d.forgetHanded(api.BookingOf(note).Opened.Bounce)
	if d.Account != nil && note.Kind == api.KindAdvice { // a member has no account at a teller
		note.Advice, api.BookingOf(note).Unvetted, note.Discarded = nil, nil, api.ReasonAdvice
	}
	conclude(note, verdict, passedOn)
	concludeAsBank(note, verdict)
	d.recordFate(note, verdict)
	d.ListOutputs(d.Teller && debitsAccounts(note, verdict))
	d.list(note)
	return verdict
}

// debitsAccounts reports a note whose outputs are paid out of a teller's accounts.
func debitsAccounts(note *api.Incoming, verdict money.Verdict) bool {
	kind := note.Kind
	if mandate, is := api.BookingOf(note).Opened.Slip.(*slip.Mandate); is { // a recovered wallet wraps all its slips
		var wrapped api.Incoming
		api.Describe(&wrapped, mandate.Slip, mandate.Wallet)
		kind = wrapped.Kind
	}
	trades := kind == api.KindList || kind == api.KindTake && verdict.Outcome != money.SentBack
	return trades || kind == api.KindOrder || kind == api.KindRecall || note.Stamp.IsBounce() && note.Amount == 0
}

// consumeOpaque credits whatever amount Accept has given a note.
func (d *Draft) consumeOpaque(note *api.Incoming) money.Verdict {
	if len(d.Event.Received) > 0 && !d.HasRoom() {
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

func (d *Draft) list(note *api.Incoming) {
	if note.Discarded != "" {
		note.Discarded = ClipReason(note.Discarded)
		d.Change += len(note.Discarded) + 8
	}
	api.Booked(note)
	d.Change += history.NoteRecordBytes(api.Claimed(note))
	d.Event.Received = append(d.Event.Received, *note)
}

func ClipReason(words string) string {
	return strings.ToValidUTF8(words[:min(len(words), ledger.MaxReason)], "")
}

// recordFate lets any state folder find that a payment has come back, or that a direct note was not credited.
func (d *Draft) recordFate(note *api.Incoming, verdict money.Verdict) {
	switch cameBack := verdict.Outcome == money.Credited || verdict.Outcome == money.Suspended; {
	case d.Teller || note.Returns == nil || note.Returns.Partition != d.Key.Address():
	case note.DeclinesDeposit():
		d.Set(ledger.CameBackKey(note.Ref), codec.Encode(new(ledger.CameBack).With(note.Asset, note.Amount)))
	case note.Declines() && !note.Stamp.IsBounce():
		d.Set(ledger.DeclinedKey(note.From, note.Returns.Note), []byte{1})
	case cameBack && note.Kind == api.KindReturn:
		var back ledger.CameBack
		d.Load(ledger.CameBackKey(note.Ref), &back)
		d.Set(ledger.CameBackKey(note.Ref), codec.Encode(back.With(note.Asset, note.Amount)))
	}
}

// conclude says what became of a note. With passedOn, any money that it moved has not stayed with this key.
func conclude(n *api.Incoming, verdict money.Verdict, passedOn bool) {
	n.Returned = verdict.Outcome == money.SentBack
	saysMore := n.Discarded != "" && n.Discarded != api.ReasonBounceSealed && (verdict.Reason == slip.Unreadable || verdict.Reason == slip.ReplacedKey)
	switch moved := verdict.Outcome == money.Credited || verdict.Outcome == money.Paid; {
	case verdict.Outcome == money.Suspended:
		n.Discarded = api.WordsOf(verdict.Why) + api.ReasonInSuspense
	case moved && passedOn:
		n.Discarded = api.ReasonPassedOn
		if n.Returns == nil {
			n.Memo = nil // it is not for this desk's software
		}
	case moved:
		n.Discarded = ""
	case n.Declines():
		n.Discarded = api.ReasonDeclined
	case verdict.Why != slip.Why{} && !saysMore:
		n.Discarded = api.WordsOf(verdict.Why)
	case n.Kind == api.KindOrder && n.Discarded == "":
		n.Discarded = api.ReasonRepeat
	}
}

// book applies the rules to one note.
func (d *Draft) book(note *money.Note) money.Verdict {
	if verdict, concerned := d.Earlier.BookNote(d, note); concerned {
		return verdict
	}
	if d.isCollected(note) {
		d.PaidAsWallet = true
		return money.Verdict{Why: slip.Why{Reason: slip.AtHome, Words: "it was paid to this desk's account at a teller, and will come as a payment from there"}}
	}
	verdict := d.Book(note)
	d.PaidAsWallet = d.PaidAsWallet || !d.Teller && d.noteAccount(note, verdict)
	return verdict
}
