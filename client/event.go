package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// An Event is one transition of a partition. It must not be changed.
type Event struct {
	Header              // Number is the transition's
	Hash     Hash       // of the Header
	Time     time.Time  // at which it was signed, by its writer's clock; zero if an earlier release wrote it, or it is not known
	Received []Incoming // every note consumed, discarded ones too
	Paid     []Outgoing
	// Relayed holds the outputs that no caller paid, such as returns, and a teller's transfers and advices.
	Relayed  []Outgoing
	Balances Balances // afterwards
	// Rebuilt marks the last of some transitions that were written with other
	// state. Their balances were rebuilt from the key; their notes are not known.
	Rebuilt bool
	// PaidElsewhere says that a writer with other state paid or returned something, in this transition or
	// since the event before. Paid and Relayed do not list that. Unless Rebuilt is set too, no received note is missing,
	// except junk: a note that could not be opened, went back or was passed on, while much was unhandled.
	PaidElsewhere bool

	firstRelease bool // it was stored by a program that recorded no debts

	refused    []string // the idempotency keys that it refuses; known only to the folder that wrote it
	edits      register.Edits
	load       *kept.Load         // nil unless its writer has notes kept
	registered bool               // its change says that the chain has a register
	keep       *format.Keep       // what its change asks of operators; known only of a rebuilt event
	snapshot   uint64             // the last, as its change names it; likewise
	custody    format.Custody     // that its change states
	roster     format.RosterPlace // likewise
}

// An Outgoing is an output of a transition.
type Outgoing struct {
	ID     string // the idempotency key
	NoteID NoteID
	Payment
	Kind   Kind
	Ref    Ref
	Via    Address // the mailbox that it went to: To, or that wallet's home. It is zero in an event of an earlier release.
	Route  Route   // of a relayed note
	Advice *Advice // that a teller sends; an event that was read back from the state lacks it
	Parts  []Part  // of a wallet's payment that went through desks, in an event of an earlier release

	slip   slip.Slip // to seal
	debits bool      // it is relayed, and takes money out of a teller's accounts
}

// A Part is one note of a payment, and the mailbox that it went to.
type Part struct {
	Via    Address
	Amount uint64
	NoteID NoteID
}

func (e *Event) code(c *codec.Coder) {
	e.Code(c)
	e.Hash.Code(c)
	codec.Each(c, &e.Received, layout.AnyLength, codeIncoming)
	codec.Each(c, &e.Paid, layout.AnyLength, func(c *codec.Coder, out *Outgoing) {
		c.Text(&out.ID, MaxID)
		out.NoteID.Code(c)
		out.code(c)
	})
	e.Balances.Code(c)
	c.Bool(&e.Rebuilt)
	if !c.Decoding() || c.More() { // an event of an earlier release ends here
		e.codeRoutes(c)
		c.Bool(&e.PaidElsewhere)
	} else {
		e.firstRelease = true
	}
	// Each further field is there if it is set, or a later one is.
	slips := e.hasSlips()
	timed := slips || !e.Time.IsZero()
	shares := timed || e.load != nil && e.load.Shared > 0
	refuses := shares || len(e.refused) > 0
	loaded := refuses || e.load != nil
	if c.More() || !c.Decoding() && (e.custody != format.Custody{} || e.roster.Version > 0 || loaded) {
		e.custody.Code(c)
	}
	if c.More() || !c.Decoding() && (e.roster.Version > 0 || loaded) {
		e.roster.Code(c)
	}
	if c.More() || !c.Decoding() && loaded {
		codec.Option(c, &e.load)
	}
	if c.More() || refuses {
		codec.Each(c, &e.refused, layout.AnyLength, func(c *codec.Coder, id *string) { c.Text(id, MaxID) })
	}
	if e.load != nil && (c.More() || shares) {
		e.load.CodeShared(c)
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
}

func (e *Event) hasSlips() bool {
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
func codeAddress(c *codec.Coder, a *Address, usual Address) {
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
		plain := note.Route == Route{} && !note.Returned
		c.Bool(&plain)
		if !plain {
			(*Route).Code(&note.Route, c)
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
		out.code(c)
		out.Route.Code(c)
	})
}

func codeIncoming(c *codec.Coder, n *Incoming) {
	n.ID.Code(c)
	signed := n.From != Address{}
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

func (e *Event) consumed() []NoteID {
	ids := make([]NoteID, len(e.Received))
	for i := range e.Received {
		ids[i] = e.Received[i].ID
	}
	return ids
}

// State returns the last committed state that the writer knows.
func (w *Writer) State() State {
	head, _ := w.book.head()
	return State{Number: head.Number, Balances: slices.Clone(head.Balances)}
}

// Events yields the committed events after transition number after, and ends at the last.
// A number past the chain's end is ErrInvalid.
func (w *Writer) Events(after uint64) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		if err := w.client.checkCursor(w.life, w.key, after, w.State().Number); err != nil {
			yield(nil, err)
			return
		}
		w.replay(after, yield)
	}
}

// replay returns the last number that it yielded, and whether to go on.
func (w *Writer) replay(after uint64, yield func(*Event, error) bool) (uint64, bool) {
	for head, _ := w.book.head(); after < head.Number; {
		e, err := w.book.eventAfter(after)
		if !yield(e, err) || err != nil {
			return after, false
		}
		after = e.Number
	}
	return after, true
}

// Watch is Events that waits for more, until ctx ends or the writer stops, which it yields as an error.
func (w *Writer) Watch(ctx context.Context, after uint64) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		if err := w.client.checkCursor(ctx, w.key, after, w.State().Number); err != nil {
			yield(nil, err)
			return
		}
		for after := after; ; {
			var more bool
			_, advanced := w.book.head()
			ended := cmp.Or(context.Cause(ctx), w.Err())
			after, more = w.replay(after, yield)
			if !more {
				return
			}
			if ended != nil {
				yield(nil, ended)
				return
			}
			select {
			case <-advanced:
			case <-ctx.Done():
			case <-w.Done():
			}
		}
	}
}

// Refresh learns which of the transitions that a crash left open were committed,
// so that Events yields them. It does not claim the chain, and so fences nobody.
func (w *Writer) Refresh(ctx context.Context) error {
	var open int
	var from uint64
	if !w.inLoop(func() { open, from = len(w.core.Pipeline()), w.State().Number+1 }) || open == 0 {
		return w.Err()
	}
	var headers []Header
	for stretch, err := range w.client.Headers(ctx, w.key, w.key.Address(), from) {
		if err != nil {
			return err
		}
		headers = append(headers, stretch.Headers...)
		if len(headers) >= open {
			break
		}
	}
	w.inLoop(func() { w.core.Learn(headers) })
	return w.Err()
}

// Trim deletes the committed events up to and including this number.
func (w *Writer) Trim(number uint64) error { return w.book.trim(w.client.net, number) }

// Trimmed returns the number up to which events were deleted. Events(Trimmed()) yields all that are kept.
func (w *Writer) Trimmed() uint64 { return w.book.trimmed.Load() }
