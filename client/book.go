package client

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
)

// A book is a writer's stored state. A commit costs no write of its own: the
// head goes out with the next one, since the chain can always tell it again.
type book struct {
	store    statestore.Store
	trimmed  atomic.Uint64
	register *register.Register
	gap      gap

	forgetting    forgetting
	keepsNoEvents atomic.Bool

	unarchived atomic.Uint64

	writing   sync.Mutex
	stored    uint64 // the number of the head in the store
	inherited uint64 // and how far the register there reaches

	mu       sync.Mutex
	last     *Event
	reach    Leaf          // see ReachKey
	advanced chan struct{} // closed when last changes; nil if nobody asked
}

// An entry is what became of an idempotency key.
type entry struct {
	fingerprint Hash // as the payout has it, if there is a number
	note        NoteID
	number      uint64 // it stands once the head reaches this; 0 if only this folder refuses the key
	reason      string
	further     []NoteID // of a batch, after note
}

func (e *entry) code(c *codec.Coder) {
	e.fingerprint.Code(c)
	e.note.Code(c)
	codec.Uint(c, &e.number)
	c.Text(&e.reason, layout.AnyLength)
	if c.More() || len(e.further) > 0 {
		codec.List(c, &e.further, MaxBatch)
	}
}

// openBook returns the book, and the transitions that were not known to be committed.
func openBook(s statestore.Store, partition Address) (*book, []*pending, error) {
	b := &book{store: s, last: &Event{Header: Header{Partition: partition}}}
	_, headErr := layout.Get(s, layout.HeadKey, b.last.code)
	_, reachErr := layout.Get(s, layout.ReachKey, b.codeReach)
	trimmed, err := b.number(layout.TrimmedKey)
	unarchived, weightErr := b.number(layout.UnarchivedKey)
	if err := errors.Join(headErr, reachErr, err, weightErr, b.gap.load(s), b.forgetting.open(s)); err != nil {
		return nil, nil, err
	}
	b.store, b.stored = b.forgetting.Aging, b.last.Number
	b.trimmed.Store(trimmed)
	b.unarchived.Store(unarchived)
	if err := b.openRegister(); err != nil {
		return nil, nil, err
	}
	var pipeline []*pending
	for number := b.stored + 1; ; number++ {
		p := &pending{Event: new(Event), signed: new(format.Transition)}
		if found, err := layout.Get(s, layout.Numbered(layout.DraftPrefix, number), p.signed.Code); err != nil || !found {
			return b, pipeline, err
		}
		if found, err := layout.Get(s, layout.Numbered(layout.EventPrefix, number), p.code); err != nil || !found {
			return nil, nil, errors.Join(err, errMissingEvent(number))
		}
		p.signed.Consumed = p.consumed()
		pipeline = append(pipeline, p)
	}
}

func (b *book) openRegister() error {
	inherited, err := b.number(layout.InheritedKey)
	if err != nil {
		return err
	}
	b.inherited = max(inherited, b.stored)
	b.register, err = register.Open(layout.Records{Store: b.store}, b.inherited)
	return err
}

func errMissingEvent(number uint64) error {
	return fmt.Errorf("the state folder lacks the event of transition %d", number)
}

// head returns the last committed event, without its notes, and a channel that closes at the next.
func (b *book) head() (*Event, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.advanced == nil {
		b.advanced = make(chan struct{})
	}
	return b.last, b.advanced
}

// advance records that a stored event is committed.
func (b *book) advance(e *Event) {
	b.register.Learn(e.Number, e.edits)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last = &Event{Header: e.Header, Hash: e.Hash, Balances: e.Balances, custody: e.custody, roster: e.roster}
	if b.advanced != nil {
		close(b.advanced)
		b.advanced = nil
	}
}

// write makes the edits, the head and the register durable, with one sync.
func (b *book) write(edits ...statestore.Edit) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	return b.writeLocked(edits)
}

func (b *book) writeLocked(edits []statestore.Edit) error {
	head, _ := b.head()
	if head.Number > b.stored {
		edits = append(edits, layout.Put(layout.HeadKey, head.code))
		if head.Account != (Hash{}) {
			edits = append(edits, layout.PutNumber(layout.UnarchivedKey, b.unarchived.Load()))
		}
		if b.keepsNoEvents.Load() {
			edits = append(edits, layout.PutNumber(layout.TrimmedKey, head.Number))
		}
		for number := b.stored + 1; number <= min(head.Number, b.stored+2*wire.MaxPipeline); number++ {
			edits = append(edits, statestore.Edit{Key: layout.Numbered(layout.DraftPrefix, number)})
		}
	}
	// The register is read after the head, and learns of a commit before it. So it is never stored behind the head.
	return b.register.Flush(func(records register.Edits, known uint64) error {
		edits = layout.AppendRecords(edits, records)
		if known > max(head.Number, b.inherited) {
			edits = append(edits, layout.PutNumber(layout.InheritedKey, known))
		}
		if len(edits) == 0 {
			return nil
		}
		if err := b.store.Apply(edits); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.stored, b.inherited = head.Number, known
		return nil
	})
}

// inherit stores what other writers' transitions left. The register must have all before the first of those.
func (b *book) inherit(l *legacy) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	reach := b.putReach()
	return b.register.LearnStored(l.to, l.records, func(earlier register.Edits) error {
		if err := l.store(b.store, layout.AppendRecords([]statestore.Edit{reach}, earlier), layout.PutNumber(layout.InheritedKey, l.to)); err != nil {
			return fmt.Errorf("write the state folder: %w", err)
		}
		b.inherited = l.to
		b.unarchived.Add(l.weight)
		return nil
	})
}

func (b *book) trim(net *Network, number uint64) error {
	head, _ := b.head()
	to := min(number, head.Number)
	if to <= b.trimmed.Load() {
		return nil
	}
	if err := b.setAside(net, to); err != nil {
		return err
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	from := b.trimmed.Load() + 1
	if to < from {
		return nil
	}
	b.trimmed.Store(to)
	return b.writeLocked([]statestore.Edit{layout.PutNumber(layout.TrimmedKey, to), {Key: layout.Numbered(layout.EventPrefix, from), Until: layout.Numbered(layout.EventPrefix, to+1)}})
}

// eventAfter returns the first event after a number below the head's.
func (b *book) eventAfter(number uint64) (*Event, error) {
	head, _ := b.head()
	_, value, err := b.store.Next(layout.Numbered(layout.EventPrefix, number+1), layout.Numbered(layout.EventPrefix, head.Number+1))
	e := new(Event)
	switch trimmed := b.trimmed.Load(); {
	case err != nil:
	case number < trimmed:
		err = fmt.Errorf("%w: it starts after transition %d", ErrTrimmed, trimmed)
	case value == nil:
		err = errMissingEvent(number + 1)
	default:
		err = layout.Decode(value, e.code)
	}
	if err != nil {
		return nil, err
	}
	return e, nil
}

func (b *book) number(key string) (number uint64, err error) {
	_, err = layout.Get(b.store, key, func(c *codec.Coder) { codec.Uint(c, &number) })
	return number, err
}

// putPending returns the edits that store a transition before it is sent.
func putPending(p *pending) []statestore.Edit {
	draft := *p.signed
	draft.Consumed = nil // the event has them
	edits := []statestore.Edit{layout.Put(layout.Numbered(layout.EventPrefix, p.Number), p.code), layout.Put(layout.Numbered(layout.DraftPrefix, p.Number), draft.Code)}
	for i, batch := range p.batches() {
		if batch[0].ID == "" {
			continue
		}
		e := entry{fingerprint: p.payments[i].Terms, note: batch[0].NoteID, number: p.Number}
		for _, paid := range batch[1:] {
			e.further = append(e.further, paid.NoteID)
		}
		edits = append(edits, layout.Put(layout.IDPrefix+batch[0].ID, e.code))
	}
	for _, declined := range p.declined() {
		e := entry{fingerprint: keyed.Refusal(declined.Terms), number: p.Number, reason: declined.Declined.Error()}
		edits = append(edits, layout.Put(layout.IDPrefix+declined.ID, e.code))
	}
	return append(edits, p.putOrigins()...)
}

// deletePending undoes putPending.
func deletePending(p *pending) []statestore.Edit {
	edits := []statestore.Edit{{Key: layout.Numbered(layout.EventPrefix, p.Number)}, {Key: layout.Numbered(layout.DraftPrefix, p.Number)}}
	for _, paid := range p.Paid {
		if paid.ID != "" {
			edits = append(edits, statestore.Edit{Key: layout.IDPrefix + paid.ID})
		}
	}
	for _, declined := range p.declined() {
		edits = append(edits, putBar(declined, declined.Declined))
	}
	return edits
}
