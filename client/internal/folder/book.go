package folder

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Book is a writer's stored state. A commit costs no write of its own: the
// head goes out with the next one, since the chain can always tell it again.
type Book struct {
	Store    statestore.Store
	Trimmed  atomic.Uint64
	Register *register.Register
	Gap      gap

	Forgetting    forgetting
	KeepsNoEvents atomic.Bool

	Unarchived atomic.Uint64

	Writing   sync.Mutex
	stored    uint64 // the number of the head in the store
	Inherited uint64 // and how far the register there reaches

	mu       sync.Mutex
	last     *api.Event
	reach    format.Leaf   // see ReachKey
	advanced chan struct{} // closed when last changes; nil if nobody asked
}

// An Entry is what became of an idempotency key.
type Entry struct {
	Fingerprint format.Hash // as the payout has it, if there is a number
	Note        format.NoteID
	Number      uint64 // it stands once the head reaches this; 0 if only this folder refuses the key
	Refusal     api.StoredRefusal
	Further     []format.NoteID // of a batch, after note
}

func (e *Entry) Code(c *codec.Coder) {
	e.Fingerprint.Code(c)
	e.Note.Code(c)
	codec.Uint(c, &e.Number)
	c.Text(&e.Refusal.Words, layout.AnyLength)
	if c.More() || len(e.Further) > 0 || e.Refusal.Kind != 0 {
		codec.List(c, &e.Further, api.MaxBatch)
	}
	if c.More() || e.Refusal.Kind != 0 {
		e.Refusal.Kind.Code(c)
	}
}

// OpenBook returns the book, and the transitions that were not known to be committed.
func OpenBook(s statestore.Store, partition format.Address) (*Book, []*Pending, error) {
	b := &Book{Store: s, last: &api.Event{Header: format.Header{Partition: partition}}}
	_, headErr := layout.Get(s, layout.HeadKey, func(c *codec.Coder) { api.CodeEvent(b.last, c) })
	_, reachErr := layout.Get(s, layout.ReachKey, b.codeReach)
	trimmed, err := b.Number(layout.TrimmedKey)
	unarchived, weightErr := b.Number(layout.UnarchivedKey)
	if err := errors.Join(headErr, reachErr, err, weightErr, b.Gap.load(s), b.Forgetting.open(s)); err != nil {
		return nil, nil, err
	}
	b.Store, b.stored = b.Forgetting.Aging, b.last.Number
	b.Trimmed.Store(trimmed)
	b.Unarchived.Store(unarchived)
	if err := b.openRegister(); err != nil {
		return nil, nil, err
	}
	var pipeline []*Pending
	for number := b.stored + 1; ; number++ {
		draft, err := s.Get(layout.Numbered(layout.DraftPrefix, number))
		if err != nil || draft == nil {
			return b, pipeline, err
		}
		p := &Pending{Event: new(api.Event), Signed: new(format.Transition)}
		if err := layout.Decode(draft, p.Signed.Code); err != nil {
			return nil, nil, err
		}
		if found, err := layout.Get(s, layout.Numbered(layout.EventPrefix, number), func(c *codec.Coder) { api.CodeEvent(p.Event, c) }); err != nil || !found {
			return nil, nil, errors.Join(err, errMissingEvent(number))
		}
		p.Signed.Consumed = api.ConsumedIDs(p.Event)
		pipeline = append(pipeline, p)
	}
}

func (b *Book) openRegister() error {
	inherited, err := b.Number(layout.InheritedKey)
	if err != nil {
		return err
	}
	b.Inherited = max(inherited, b.stored)
	b.Register, err = register.Open(layout.Records{Store: b.Store}, b.Inherited)
	return err
}

func errMissingEvent(number uint64) error {
	return fmt.Errorf("the state folder lacks the event of transition %d", number)
}

// Head returns the last committed event, without its notes, and a channel that closes at the next.
func (b *Book) Head() (*api.Event, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.advanced == nil {
		b.advanced = make(chan struct{})
	}
	return b.last, b.advanced
}

// Advance records that a stored event is committed.
func (b *Book) Advance(e *api.Event) {
	b.Register.Learn(e.Number, api.ExtrasOf(e).Edits)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last = new(api.WithExtras(api.Event{Header: e.Header, Hash: e.Hash, Balances: e.Balances}, api.Extras{Custody: api.ExtrasOf(e).Custody, Roster: api.ExtrasOf(e).Roster}))
	if b.advanced != nil {
		close(b.advanced)
		b.advanced = nil
	}
}

// Write makes the edits, the head and the register durable, with one sync.
func (b *Book) Write(edits ...statestore.Edit) error {
	b.Writing.Lock()
	defer b.Writing.Unlock()
	return b.WriteLocked(edits)
}

func (b *Book) WriteLocked(edits []statestore.Edit) error {
	head, _ := b.Head()
	if head.Number > b.stored {
		edits = append(edits, layout.Put(layout.HeadKey, func(c *codec.Coder) { api.CodeEvent(head, c) }))
		if head.Account != (format.Hash{}) {
			edits = append(edits, layout.PutNumber(layout.UnarchivedKey, b.Unarchived.Load()))
		}
		if b.KeepsNoEvents.Load() {
			edits = append(edits, layout.PutNumber(layout.TrimmedKey, head.Number))
		}
		for number := b.stored + 1; number <= min(head.Number, b.stored+2*wire.MaxPipeline); number++ {
			edits = append(edits, statestore.Edit{Key: layout.Numbered(layout.DraftPrefix, number)})
		}
	}
	// The register is read after the head, and learns of a commit before it. So it is never stored behind the head.
	return b.Register.Flush(func(records register.Edits, known uint64) error {
		edits = layout.AppendRecords(edits, records)
		if known > max(head.Number, b.Inherited) {
			edits = append(edits, layout.PutNumber(layout.InheritedKey, known))
		}
		if len(edits) == 0 {
			return nil
		}
		if err := b.Store.Apply(edits); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.stored, b.Inherited = head.Number, known
		return nil
	})
}

// Inherit stores what other writers' transitions left. The register must have all before the first of those.
func (b *Book) Inherit(summary *history.ChainSummary) error {
	b.Writing.Lock()
	defer b.Writing.Unlock()
	reach := b.PutReach()
	return b.Register.LearnStored(summary.To, summary.Records, func(earlier register.Edits) error {
		if err := Store(summary, b.Store, layout.AppendRecords([]statestore.Edit{reach}, earlier), layout.PutNumber(layout.InheritedKey, summary.To)); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.Inherited = summary.To
		b.Unarchived.Add(summary.Weight)
		return nil
	})
}

func (b *Book) Trim(net *format.Network, number uint64) error {
	head, _ := b.Head()
	to := min(number, head.Number)
	if to <= b.Trimmed.Load() {
		return nil
	}
	if err := b.setAside(net, to); err != nil {
		return err
	}
	b.Writing.Lock()
	defer b.Writing.Unlock()
	from := b.Trimmed.Load() + 1
	if to < from {
		return nil
	}
	b.Trimmed.Store(to)
	return b.WriteLocked([]statestore.Edit{layout.PutNumber(layout.TrimmedKey, to), {Key: layout.Numbered(layout.EventPrefix, from), Until: layout.Numbered(layout.EventPrefix, to+1)}})
}

// EventAfter returns the first event after a number below the head's.
func (b *Book) EventAfter(number uint64) (*api.Event, error) {
	head, _ := b.Head()
	_, value, err := b.Store.Next(layout.Numbered(layout.EventPrefix, number+1), layout.Numbered(layout.EventPrefix, head.Number+1))
	e := new(api.Event)
	switch trimmed := b.Trimmed.Load(); {
	case err != nil:
	case number < trimmed:
		err = fmt.Errorf("%w: it starts after transition %d", api.ErrTrimmed, trimmed)
	case value == nil:
		err = errMissingEvent(number + 1)
	default:
		err = layout.Decode(value, func(c *codec.Coder) { api.CodeEvent(e, c) })
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

func (b *Book) Number(key string) (number uint64, err error) {
	_, err = layout.Get(b.Store, key, func(c *codec.Coder) { codec.Uint(c, &number) })
	return number, err
}

// PutPending returns the edits that store a transition before it is sent.
func PutPending(p *Pending) []statestore.Edit {
	draft := *p.Signed
	draft.Consumed = nil // the event has them
	edits := []statestore.Edit{layout.Put(layout.Numbered(layout.EventPrefix, p.Number), func(c *codec.Coder) { api.CodeEvent(p.Event, c) }), layout.Put(layout.Numbered(layout.DraftPrefix, p.Number), draft.Code)}
	for i, batch := range Batches(p.Event) {
		if batch[0].ID == "" {
			continue
		}
		e := Entry{Fingerprint: p.Payments[i].Terms, Note: batch[0].NoteID, Number: p.Number}
		for _, paid := range batch[1:] {
			e.Further = append(e.Further, paid.NoteID)
		}
		edits = append(edits, layout.Put(layout.IDPrefix+batch[0].ID, e.Code))
	}
	for _, declined := range p.Declined() {
		e := Entry{Fingerprint: keyed.Refusal(declined.Terms), Number: p.Number, Refusal: api.RefusalOf(declined.Declined)}
		edits = append(edits, layout.Put(layout.IDPrefix+declined.ID, e.Code))
	}
	return append(edits, remote.PutOrigins(p.Event)...)
}

// DeletePending undoes putPending.
func DeletePending(p *Pending) []statestore.Edit {
	edits := []statestore.Edit{{Key: layout.Numbered(layout.EventPrefix, p.Number)}, {Key: layout.Numbered(layout.DraftPrefix, p.Number)}}
	for _, paid := range p.Paid {
		if paid.ID != "" {
			edits = append(edits, statestore.Edit{Key: layout.IDPrefix + paid.ID})
		}
	}
	for _, declined := range p.Declined() {
		edits = append(edits, PutBar(declined, declined.Declined))
	}
	return edits
}
