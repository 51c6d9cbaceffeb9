package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A store shows by itself that it has all its writes, but not those that an earlier release made. So such a folder is
// compared with the chain once, before the writer relies on it. The ids and the records that it lacks are put back.
// Events cannot be, so a folder that has lost any is refused, as is one with an event that is not the chain's. Inherited ids and
// records that the chain lacks are deleted: such a release may have read them from transitions that were then lost, and read on.

// wholeMark rises when the comparison finds more. Earlier ones left the ids of lost transitions.
const wholeMark = 3

// A recheck is how far that has come. Until it has ended, nothing else changes the register.
type recheck struct {
	end  uint64              // how far such a folder's register reached when it was opened
	last []ledger.PastPayout // and its lastUnhashed then

	mu   sync.Mutex
	due  bool
	read uint64         // the last transition
	live register.Edits // as of that one, and stored only at the end, so that the folder never holds stale records
}

// A step is what a recheck needs of one transition, besides its tags.
type step struct {
	number         uint64
	hash           Hash
	consumed, paid bool
	live           register.Edits // with its records of returns
	tagged         bool
}

// The tags are too many to keep in memory, so they are compared step by step.
var firstTags, pastTags = ledger.TagsKey(0), ledger.TagsKey(math.MaxUint64)

func stepOf(net *Network, h *Header, change ledger.Change) step {
	s := step{h.Number, h.Hash(net), h.SpentHash != format.SpentHash(net, nil), h.PaidHash != format.PaidHash(net, nil), editsOf(change), false}
	s.tagged = s.live[ledger.TagsKey(h.Number)] != nil
	maps.DeleteFunc(s.live, func(key string, _ []byte) bool { return key >= firstTags && key < pastTags })
	for key, value := range s.live {
		s.live[key] = bytes.Clone(value) // or it would keep its whole change in memory
	}
	return s
}

// planRecheck runs when the folder is opened.
func (w *Writer) planRecheck() error {
	whole, err := w.book.number(layout.WholeKey)
	switch {
	case err != nil || whole >= wholeMark:
		return err
	case w.book.register.Known() == 0:
		return w.book.write(layout.PutNumber(layout.WholeKey, wholeMark))
	}
	w.recheck.due, w.recheck.live = true, register.Edits{}
	w.recheck.end = w.book.register.Known()
	w.recheck.last, err = w.book.lastUnhashed()
	return err
}

// recheckFolder returns nil once the folder is known to be whole. After an outage it goes on where it was. It runs outside the loop.
func (w *Writer) recheckFolder(ctx context.Context) error {
	r := &w.recheck
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.due {
		return nil
	}
	if err := w.checkNotAstray(ctx, 0); err != nil { // or the chain's ids would hide the lost ones
		return err
	}
	if r.read == 0 {
		if err := w.book.forgetInherited(); err != nil {
			return err
		}
	}
	end := w.book.register.Known()
	all := reading{after: r.read, to: end, readers: auditReaders, onlyLasting: true, withSteps: true, store: w.recheckPart, progress: w.countProgress(r.read, end)}
	if err := w.readSpans(ctx, all); err != nil {
		return err
	}
	edits, err := w.book.deleteAllBut(r.live)
	if err != nil {
		return err
	}
	edits = append(edits, layout.PutNumber(layout.WholeKey, wholeMark), w.book.putReach())
	for key, value := range r.live {
		stored, err := w.book.register.Get(key)
		if err != nil {
			return err
		}
		if !bytes.Equal(stored, value) {
			edits = append(edits, statestore.Edit{Key: layout.RecordPrefix + key, Value: value})
		}
	}
	if err := w.book.write(edits...); err != nil {
		return err
	}
	r.due, r.live = false, nil
	return nil
}

// forgetInherited deletes the ids that were read from the chain, which is about to be read again.
func (b *book) forgetInherited() error {
	var edits []statestore.Edit
	err := layout.Scan(b.store, layout.PayoutPrefix, func(key string, _ []byte) (err error) {
		edits = append(edits, statestore.Edit{Key: layout.PayoutPrefix + key})
		if len(edits) == stagedEntries {
			edits, err = nil, b.write(edits...)
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.write(edits...)
}

// deleteAllBut returns the edits that delete each other record, tags aside.
func (b *book) deleteAllBut(kept register.Edits) (edits []statestore.Edit, _ error) {
	for _, table := range [][2]string{{"", firstTags}, {pastTags, ledger.PastKeys}} {
		for key, err := range b.register.Keys(table[0], table[1]) {
			if err != nil {
				return nil, err
			}
			if _, found := kept[key]; !found {
				edits = append(edits, statestore.Edit{Key: layout.RecordPrefix + key})
			}
		}
	}
	return edits, nil
}

func (w *Writer) recheckPart(l *legacy) error {
	var lost []statestore.Edit
	for _, s := range l.steps {
		if err := w.book.checkEvent(s); err != nil {
			return fmt.Errorf("check the state in %s: %w", w.client.storePath(w.options.State, w.key, "writer"), err)
		}
		maps.Copy(w.recheck.live, s.live)
		if s.tagged {
			continue
		}
		if tags, err := w.book.register.Get(ledger.TagsKey(s.number)); err != nil {
			return err
		} else if tags != nil {
			lost = append(lost, statestore.Edit{Key: layout.RecordPrefix + ledger.TagsKey(s.number)})
		}
	}
	if err := l.store(w.book.store, lost, layout.PutNumber(layout.WholeKey, 0)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	w.recheck.read = max(w.recheck.read, l.to)
	return nil
}

// checkEvent fails if a transition's event is another's, or if it has none and the next event does not say so.
func (b *book) checkEvent(s step) error {
	if head, _ := b.head(); s.number > head.Number || s.number <= b.trimmed.Load() {
		return nil
	}
	if stored, err := b.store.Get(layout.Numbered(layout.EventPrefix, s.number)); err != nil || stored == nil && !s.consumed && !s.paid {
		return err
	}
	next, err := b.eventAfter(s.number - 1)
	switch {
	case errors.Is(err, ErrTrimmed): // just now
		return nil
	case err != nil:
		return err
	case next.Number == s.number && next.Hash != s.hash:
		return writer.Astray(s.number)
	case next.Number == s.number, next.Rebuilt, next.PaidElsewhere && !s.consumed:
		return nil
	}
	return fmt.Errorf("%w: it lacks the event of transition %d, as it does if a backup was copied over it", ErrDamaged, s.number)
}
