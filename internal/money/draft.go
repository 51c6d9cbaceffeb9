package money

import (
	"cmp"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// An Output is a note that a transition must make.
type Output struct {
	To   format.Address
	Slip slip.Slip
}

// A Verdict is what one step of a draft came to.
type Verdict struct {
	Outcome Outcome
	slip.Why
	Need Need // for Waits
}

// An Outcome says what became of the money that a step was about.
type Outcome uint8

// The outcomes. After the last two, nothing has changed.
const (
	Read      Outcome = iota // no money has moved. If the note spoke of some, the Reason says why not.
	Credited                 // it is in this key's books
	Paid                     // it has left those, or moved between two accounts
	Refused                  // an order or a payment will not be made
	SentBack                 // it has gone back, or is held to go
	Suspended                // it is in suspense
	Waits                    // for the Need
	NoRoom                   // it must wait for the next transition
)

func (o Outcome) String() string {
	return [...]string{"read", "credited", "paid", "refused", "sent back", "suspended", "waits", "no room"}[o]
}

// Done reports whether the step was taken. If it was about a note, the transition must consume that.
func (v Verdict) Done() bool { return v.Outcome < Waits }

func because(outcome Outcome, reason slip.Reason) Verdict {
	return Verdict{Outcome: outcome, Why: slip.Why{Reason: reason}}
}

// A Draft is the money of one transition.
type Draft struct {
	Balances ledger.Balances   // as it leaves them. A teller's are the sums of its accounts.
	Edits    map[string][]byte // a nil value deletes the record
	Outputs  []Output
	Used

	facts    *Facts
	register Register
	err      error

	before ledger.Balances
	flows  []Flow // the first flowCount stand

	// What the step under way has changed, and the first fact that it lacks.
	undo []func()
	need Need

	noteTime slip.Time // of the note that is being booked, by its sender's clock

	readReconciled, rebooks bool // see hasRebooked
	holdsLegs               bool // the step under way rebooks a trade
}

// Used is how much of its limits a draft has taken.
type Used struct {
	Change    int  // bytes. The caller adds those of its own records.
	Sealed    int  // bytes of outputs
	Strangers int  // of Facts.Strangers
	Unlists   bool // it has dropped balances of 0, so its change must be a checkpoint
	Collected int  // how often a desk's credit went to its arrears
	flowCount int
	parcels   uint64
	pageRoom  int // of Change, set aside for those flows
}

// room is what a draft may hold after a step, unless that is its first.
type room struct{ change, sealed, outputs int }

const (
	lowDiskBytes = 32 << 10 // operators that are short of space take transitions of up to 64 KiB
	editBytes    = 4        // besides its key and value
	recordBytes  = 150      // at most, of one balance or one record in a slip
	quoteBytes   = 24
	offerBytes   = 160
)

var (
	paymentRoom = room{format.MaxChange * 7 / 8, format.MaxOutputBytes, format.MaxOutputs}
	// Junk must not crowd out a desk's payments. A teller has none.
	noteRoom  = room{format.MaxChange * 3 / 4, format.MaxOutputBytes / 2, format.MaxOutputs / 2}
	orderRoom = room{noteRoom.change, paymentRoom.sealed, paymentRoom.outputs}
)

// NewDraft begins the transition after the one that left these balances.
func NewDraft(facts *Facts, register Register, balances ledger.Balances) *Draft {
	return &Draft{Balances: slices.Clone(balances), Edits: map[string][]byte{}, facts: facts, register: register, before: balances}
}

// Err returns the error of a read of the register, which spoils the whole draft.
func (d *Draft) Err() error { return d.err }

// step takes a rule whole or not at all. So a rule need not check for room, or stop at a fact that it lacks.
func (d *Draft) step(limit room, rule func() Verdict) Verdict {
	d.undo, d.need = d.undo[:0], Need{}
	first, restore := d.Change+d.Sealed == 0, d.save()
	verdict := rule()
	over := d.Change > limit.change || d.Sealed > limit.sealed || len(d.Outputs) > limit.outputs ||
		d.facts.LowDisks && d.Change+d.Sealed > lowDiskBytes
	switch {
	case d.need != Need{}:
		verdict = Verdict{Outcome: Waits, Need: d.need}
	case over && !first:
		verdict = Verdict{Outcome: NoRoom}
	}
	if !verdict.Done() {
		restore()
	}
	return verdict
}

// save returns a function that takes back all that the step does from now on.
func (d *Draft) save() (restore func()) {
	changes, outputs, used := len(d.undo), len(d.Outputs), d.Used
	return func() {
		for _, undo := range slices.Backward(d.undo[changes:]) {
			undo()
		}
		d.undo, d.Outputs, d.Used = d.undo[:changes], d.Outputs[:outputs], used
	}
}

// ask returns a fact. If it is lacking, the answer is zero, and the step will be taken back.
func (d *Draft) ask(need Need) Answer {
	answer, known := d.facts.Answers[need]
	if !known {
		d.need = cmp.Or(d.need, need)
	}
	return answer
}

// Get returns a record as the draft leaves it, or nil.
func (d *Draft) Get(key string) []byte { return d.get(key) }

// Set edits a record of the caller's own. A nil value deletes it.
func (d *Draft) Set(key string, value []byte) { d.set(key, value) }

func (d *Draft) get(key string) []byte {
	value, edited := d.Edits[key]
	if edited {
		return value
	}
	value, err := d.register.Get(key)
	d.err = cmp.Or(d.err, err)
	if value == nil && d.facts.Unread && Lasting(key) && !d.facts.withinHorizon(key) {
		return d.ask(Need{Question: Archived, Key: key}).Value
	}
	return value
}

// load reads a record, and reports whether there is one.
func load[T any, P codec.Pointer[T]](d *Draft, key string) (record T, found bool) {
	value := d.get(key)
	if value == nil {
		return record, false
	}
	err := codec.Decode(value, P(&record))
	if err == nil {
		return record, true
	}
	if !d.facts.Recovered {
		d.err = cmp.Or(d.err, fmt.Errorf("the register's record %q is damaged: %w", key, err))
	}
	return *new(T), false
}

func (d *Draft) put(key string, record codec.Value) { d.set(key, codec.Encode(record)) }

func (d *Draft) set(key string, value []byte) {
	old, edited := d.Edits[key]
	if edited {
		d.undo = append(d.undo, func() { d.Edits[key] = old })
	} else {
		d.undo = append(d.undo, func() { delete(d.Edits, key) })
		d.Change += len(key) + editBytes
	}
	d.Edits[key] = value
	d.Change += len(value) - len(old)
}

// send makes an output. Any of the treasury's money in it goes to a member.
func (d *Draft) send(to format.Address, s slip.Slip) {
	if r, is := s.(*slip.Return); is && d.hasSurvived(r) { // a lost transition has sent it
		return
	}
	d.flowsOf(s, ToMember, to, 0)
	d.output(to, s)
}

func (d *Draft) output(to format.Address, s slip.Slip) {
	d.Outputs = append(d.Outputs, Output{to, s})
	d.Sealed += seal.SlipOverhead
	switch s := s.(type) {
	case *slip.Transfer:
		d.Sealed += len(s.Memo) + len(s.Enclosure)
	case *slip.Deposit:
		d.Sealed += len(s.Memo)
	case *slip.Advice:
		d.Sealed += len(s.Enclosure) + recordBytes*(len(s.Balances)+len(s.Desks))
	case *slip.List:
		d.Sealed += quoteBytes * len(s.Quotes)
	case *slip.Offers:
		d.Sealed += offerBytes * len(s.Offers)
	case *slip.Sweep:
		d.Sealed += recordBytes * len(s.Debts)
	case *slip.Estate:
		d.Sealed += recordBytes * (len(s.Balances) + len(s.Debts) + len(s.Suspense) + len(s.Payouts) + len(s.Keys))
	}
}
