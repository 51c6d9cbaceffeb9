package earlier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A store shows by itself that it has all its writes, but not those that an earlier release made. So such a folder is
// compared with the chain once, before the writer relies on it. The ids and the records that it lacks are put back.
// Events cannot be, so a folder that has lost any is refused, as is one with an event that is not the chain's. Inherited ids and
// records that the chain lacks are deleted: such a release may have read them from transitions that were then lost, and read on.

// A recheck is how far a folder's comparison with its chain has come. Until it has ended, nothing else changes the register.
type recheck struct {
	end  uint64              // how far such a folder's register reached when it was opened
	last []ledger.PastPayout // and its lastUnhashed then

	mu   sync.Mutex
	due  bool
	read uint64         // the last transition
	live register.Edits // as of that one, and stored only at the end, so that the folder never holds stale records
}

// planRecheck runs when the folder is opened.
func (w *migrator) planRecheck() error {
	whole, err := w.Book.Number(layout.WholeKey)
	switch {
	case err != nil || whole >= folder.WholeMark:
		return err
	case w.Book.Register.Known() == 0:
		return w.Book.Write(layout.PutNumber(layout.WholeKey, folder.WholeMark))
	}
	w.recheck.due, w.recheck.live = true, register.Edits{}
	w.recheck.end = w.Book.Register.Known()
	w.recheck.last, err = w.Book.LastUnhashed()
	return err
}

// CheckFolder returns nil once the folder is known to be whole. After an outage it goes on where it was. It runs outside the loop.
func (w *migrator) CheckFolder(ctx context.Context) error {
	r := &w.recheck
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.due {
		return nil
	}
	if err := w.CheckNotAstray(ctx, 0); err != nil { // or the chain's ids would hide the lost ones
		return err
	}
	if r.read == 0 {
		if err := forgetInherited(w.Book); err != nil {
			return err
		}
	}
	end := w.Book.Register.Known()
	all := folder.Reading{After: r.read, To: end, Readers: folder.AuditReaders, OnlyLasting: true, WithSteps: true, Store: w.recheckPart, Progress: w.Reader.CountProgress(r.read, end)}
	if err := w.Reader.ReadSpans(ctx, all); err != nil {
		return err
	}
	edits, err := deleteAllBut(w.Book, r.live)
	if err != nil {
		return err
	}
	edits = append(edits, layout.PutNumber(layout.WholeKey, folder.WholeMark), w.Book.PutReach())
	for key, value := range r.live {
		stored, err := w.Book.Register.Get(key)
		if err != nil {
			return err
		}
		if !bytes.Equal(stored, value) {
			edits = append(edits, statestore.Edit{Key: layout.RecordPrefix + key, Value: value})
		}
	}
	if err := w.Book.Write(edits...); err != nil {
		return err
	}
	r.due, r.live = false, nil
	return nil
}

func (w *migrator) recheckPart(summary *history.ChainSummary) error {
	var lost []statestore.Edit
	for _, s := range summary.Steps {
		if err := checkEvent(w.Book, s); err != nil {
			return fmt.Errorf("check the state in %s: %w", w.Client.StorePath(w.state, w.Key, "writer"), err)
		}
		maps.Copy(w.recheck.live, s.Live)
		if s.Tagged {
			continue
		}
		if tags, err := w.Book.Register.Get(ledger.TagsKey(s.Number)); err != nil {
			return err
		} else if tags != nil {
			lost = append(lost, statestore.Edit{Key: layout.RecordPrefix + ledger.TagsKey(s.Number)})
		}
	}
	if err := folder.Store(summary, w.Book.Store, lost, layout.PutNumber(layout.WholeKey, 0)); err != nil {
		return fmt.Errorf("write the state folder: %w", err)
	}
	w.recheck.read = max(w.recheck.read, summary.To)
	return nil
}

// forgetInherited deletes the ids that were read from the chain, which is about to be read again.
func forgetInherited(b *folder.Book) error {
	var edits []statestore.Edit
	err := layout.Scan(b.Store, layout.PayoutPrefix, func(key string, _ []byte) (err error) {
		edits = append(edits, statestore.Edit{Key: layout.PayoutPrefix + key})
		if len(edits) == folder.StagedEntries {
			edits, err = nil, b.Write(edits...)
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.Write(edits...)
}

// deleteAllBut returns the edits that delete each other record, tags aside.
func deleteAllBut(b *folder.Book, kept register.Edits) (edits []statestore.Edit, _ error) {
	for _, table := range [][2]string{{"", history.FirstTags}, {history.PastTags, ledger.PastKeys}} {
		for key, err := range b.Register.Keys(table[0], table[1]) {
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

// checkEvent fails if a transition's event is another's, or if it has none and the next event does not say so.
func checkEvent(b *folder.Book, s history.Step) error {
	if head, _ := b.Head(); s.Number > head.Number || s.Number <= b.Trimmed.Load() {
		return nil
	}
	if stored, err := b.Store.Get(layout.Numbered(layout.EventPrefix, s.Number)); err != nil || stored == nil && !s.Consumed && !s.Paid {
		return err
	}
	next, err := b.EventAfter(s.Number - 1)
	switch {
	case errors.Is(err, api.ErrTrimmed): // just now
		return nil
	case err != nil:
		return err
	case next.Number == s.Number && next.Hash != s.Hash:
		return writer.Astray(s.Number)
	case next.Number == s.Number, next.Rebuilt, next.PaidElsewhere && !s.Consumed:
		return nil
	}
	return fmt.Errorf("%w: it lacks the event of transition %d, as it does if a backup was copied over it", statestore.ErrDamaged, s.Number)
}

// FindReach finds the hash that an earlier release did not store of what it read past the folder's head.
// A chain loses its end, so one that has the last payment and the last refusal of that part has them all.
func (w *migrator) FindReach(ctx context.Context) error {
	known := w.recheck.end
	if known <= w.Book.Furthest().Number {
		return nil
	}
	if err := folder.CheckFurthest(ctx, w.Client, w.Key, w.Book, 0); err != nil {
		return err
	}
	for _, payout := range w.recheck.last {
		if err := w.checkListed(ctx, &payout); err != nil {
			return err
		}
	}
	header, _, err := w.readCommitted(ctx, known)
	if err == nil {
		w.Book.ReachFor(w.Client.Net, header)
	}
	return err
}

// checkListed fails unless a payout is in the transition that it names.
func (w *migrator) checkListed(ctx context.Context, payout *ledger.PastPayout) error {
	header, sealed, err := w.readCommitted(ctx, payout.Number)
	if err != nil {
		return err
	}
	change, err := ledger.OpenChange(w.Client.Net, w.Key, header, sealed)
	if err != nil && !history.Spoiled(w.Key, err) {
		return err
	}
	listed := slices.ContainsFunc(change.Payouts, func(p ledger.Payout) bool {
		return p.Key == payout.Key && (p.Note == payout.Note || p.Refuses() && payout.Refuses())
	})
	// The first release listed none, and only a wallet's snapshot tells of those.
	unlisted := !change.Registered && len(change.Payouts) == 0 && header.PaidHash != format.PaidHash(w.Client.Net, nil)
	if listed || unlisted && header.Account == (format.Hash{}) {
		return nil
	}
	return writer.Astray(payout.Number)
}

// readCommitted reads the transition with a number that the folder has seen committed.
func (w *migrator) readCommitted(ctx context.Context, number uint64) (header *format.Header, change []byte, err error) {
	page, err := w.Client.ReadChain(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: number, Changes: true}, 0)
	switch {
	case err != nil:
		return nil, nil, err
	case len(page.Stretch.Headers) == 0:
		return nil, nil, writer.Astray(number)
	}
	return &page.Stretch.Headers[0], page.Changes[0], nil
}
