package api

import (
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// An Event is one transition of a partition. It must not be changed.
type Event struct {
	format.Header             // Number is the transition's
	Hash          format.Hash // of the Header
	Time          time.Time   // at which it was signed, by its writer's clock; zero if an earlier release wrote it, or it is not known
	Received      []Incoming  // every note consumed, discarded ones too
	Paid          []Outgoing
	// Relayed holds the outputs that no caller paid, such as returns, and a teller's transfers and advices.
	Relayed  []Outgoing
	Balances ledger.Balances // afterwards
	// Rebuilt marks the last of some transitions that were written with other
	// state. Their balances were rebuilt from the key; their notes are not known.
	Rebuilt bool
	// PaidElsewhere says that a writer with other state paid or returned something, in this transition or
	// since the event before. Paid and Relayed do not list that. Unless Rebuilt is set too, no received note is missing,
	// except junk: a note that could not be opened, went back or was passed on, while much was unhandled.
	PaidElsewhere bool

	inner Extras
}

// Extras is the part of Event that only the library sees.
type Extras struct {
	FirstRelease bool // it was stored by a program that recorded no debts

	Refused    []string   // the idempotency keys that it refuses; known only to the folder that wrote it
	Rebooked   []Rebooked // the survivors that it debits; known only until it is stored
	Edits      register.Edits
	Load       *kept.Load         // nil unless its writer has notes kept
	Registered bool               // its change says that the chain has a register
	Keep       *format.Keep       // what its change asks of operators; known only of a rebuilt event
	Snapshot   uint64             // the last, as its change names it; likewise
	Custody    format.Custody     // that its change states
	Roster     format.RosterPlace // likewise
}

// ExtrasOf returns it.
func ExtrasOf(v *Event) *Extras { return &v.inner }

// WithExtras returns v with that part set.
func WithExtras(v Event, inner Extras) Event {
	v.inner = inner
	return v
}

// An Outgoing is an output of a transition.
type Outgoing struct {
	ID     string // the idempotency key
	NoteID format.NoteID
	Payment
	Kind   Kind
	Ref    slip.Ref
	Via    format.Address // the mailbox that it went to: To, or that wallet's home. It is zero in an event of an earlier release.
	Route  seal.Route     // of a relayed note
	Advice *slip.Advice   // that a teller sends; an event that was read back from the state lacks it
	Parts  []Part         // of a wallet's payment that went through desks, in an event of an earlier release

	inner Unsealed
}

// Unsealed is the part of Outgoing that only the library sees.
type Unsealed struct {
	Slip   slip.Slip // to seal
	Debits bool      // it is relayed, and takes money out of a teller's accounts
}

// UnsealedOf returns it.
func UnsealedOf(v *Outgoing) *Unsealed { return &v.inner }

// WithUnsealed returns v with that part set.
func WithUnsealed(v Outgoing, inner Unsealed) Outgoing {
	v.inner = inner
	return v
}

// A Part is one note of a payment, and the mailbox that it went to.
type Part struct {
	Via    format.Address
	Amount uint64
	NoteID format.NoteID
}

func CodeEvent(e *Event, c *codec.Coder) {
	e.Code(c)
	e.Hash.Code(c)
	codec.Each(c, &e.Received, layout.AnyLength, codeIncoming)
	codec.Each(c, &e.Paid, layout.AnyLength, func(c *codec.Coder, out *Outgoing) {
		c.Text(&out.ID, MaxID)
		out.NoteID.Code(c)
		CodePayment(&out.Payment, c)
	})
	e.Balances.Code(c)
	c.Bool(&e.Rebuilt)
	if !c.Decoding() || c.More() { // an event of an earlier release ends here
		e.codeRoutes(c)
		c.Bool(&e.PaidElsewhere)
	} else {
		e.inner.FirstRelease = true
	}
	// Each further field is there if it is set, or a later one is.
	slips := HasSlips(e)
	timed := slips || !e.Time.IsZero()
	shares := timed || e.inner.Load != nil && e.inner.Load.Shared > 0
	refuses := shares || len(e.inner.Refused) > 0
	loaded := refuses || e.inner.Load != nil
	if c.More() || !c.Decoding() && (e.inner.Custody != format.Custody{} || e.inner.Roster.Version > 0 || loaded) {
		e.inner.Custody.Code(c)
	}
	if c.More() || !c.Decoding() && (e.inner.Roster.Version > 0 || loaded) {
		e.inner.Roster.Code(c)
	}
	if c.More() || !c.Decoding() && loaded {
		codec.Option(c, &e.inner.Load)
	}
	if c.More() || refuses {
		codec.Each(c, &e.inner.Refused, layout.AnyLength, func(c *codec.Coder, id *string) { c.Text(id, MaxID) })
	}
	if e.inner.Load != nil && (c.More() || shares) {
		e.inner.Load.CodeShared(c)
	}
	if c.More() || timed {
		milliseconds := uint64(e.Time.UnixMilli())
		codec.Uint(c, &milliseconds)
		if c.Decoding() {
			e.Time = time.UnixMilli(int64(milliseconds))
		}
	}
	if c.More() || slips {
		e.codeSlips(c)
	}
	if c.More() || hasTrades(e) {
		e.codeTrades(c)
	}
}

func HasSlips(e *Event) bool {
	isSlip := func(out Outgoing) bool { return out.Kind != KindPlain }
	return slices.ContainsFunc(e.Paid, isSlip) || slices.ContainsFunc(e.Relayed, isSlip) ||
		slices.ContainsFunc(e.Received, func(note Incoming) bool { return note.Kind != KindPlain || note.MemoUnproved })
}

func (e *Event) codeSlips(c *codec.Coder) {
	for i := range e.Received {
		note := &e.Received[i]
		codec.Uint(c, &note.Kind)
		c.Bool(&note.MemoUnproved)
		if note.Kind != KindPlain {
			note.Ref.Code(c)
			codeAddress(c, &note.Payee, e.Partition)
			note.Reason.Code(c)
			codec.Option(c, &note.Advice)
		}
	}
	for _, outputs := range [][]Outgoing{e.Paid, e.Relayed} {
		for i := range outputs {
			out := &outputs[i]
			codec.Uint(c, &out.Kind)
			out.Ref.Code(c)
			codeAddress(c, &out.Via, out.To)
		}
	}
}

// codeAddress codes an address in one byte if it is the usual one.
func codeAddress(c *codec.Coder, a *format.Address, usual format.Address) {
	isUsual := *a == usual
	c.Bool(&isUsual)
	if !isUsual {
		a.Code(c)
	} else if c.Decoding() {
		*a = usual
	}
}

// codeRoutes codes what events have gained since their first format.
func (e *Event) codeRoutes(c *codec.Coder) {
	for i := range e.Received {
		note := &e.Received[i]
		plain := note.Route == seal.Route{} && !note.Returned
		c.Bool(&plain)
		if !plain {
			(*seal.Route).Code(&note.Route, c)
			c.Bool(&note.Returned)
		}
	}
	for i := range e.Paid {
		codec.Each(c, &e.Paid[i].Parts, layout.AnyLength, func(c *codec.Coder, part *Part) {
			part.Via.Code(c)
			codec.Uint(c, &part.Amount)
			part.NoteID.Code(c)
		})
	}
	codec.Each(c, &e.Relayed, layout.AnyLength, func(c *codec.Coder, out *Outgoing) {
		out.NoteID.Code(c)
		CodePayment(&out.Payment, c)
		out.Route.Code(c)
	})
}

func codeIncoming(c *codec.Coder, n *Incoming) {
	n.ID.Code(c)
	signed := n.From != format.Address{}
	c.Bool(&signed)
	if signed {
		n.From.Code(c)
	}
	codec.Option(c, &n.Stamp)
	c.Text(&n.Asset, layout.AnyLength)
	codec.Uint(c, &n.Amount)
	c.Bytes(&n.Memo, layout.AnyLength)
	c.Text(&n.Discarded, layout.AnyLength)
}

func ConsumedIDs(e *Event) []format.NoteID {
	ids := make([]format.NoteID, len(e.Received))
	for i := range e.Received {
		ids[i] = e.Received[i].ID
	}
	return ids
}
