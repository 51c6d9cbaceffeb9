package partition

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Prepare reads the idempotency keys and the records that other writers have put in the chain, and
// returns the number of the last transition read. It fences nobody, and shortens a later takeover.
func (w *Writer) Prepare(ctx context.Context) (uint64, error) {
	head, err := w.ReadRegister(ctx)
	if err != nil {
		return 0, err
	}
	if err := w.forgetNowAndThen(ctx); err != nil {
		return head, err
	}
	filled, end := w.Book.Gap.Bounds()
	err = w.Reader.FillDesksGap(ctx, folder.AuditReaders, w.Reader.CountProgress(0, end-filled))
	if err == nil && filled < end && w.Book.Gap.Closed() {
		err = w.Book.Store.Merge()
	}
	return head, err
}

// ReadPolicy is Policy for a writer that has not claimed its chain. It fences nobody, and reads no more than a takeover would.
func (w *Writer) ReadPolicy(ctx context.Context) (*ledger.Policy, error) {
	if _, err := w.ReadRegister(ctx); err != nil {
		return nil, err
	}
	return w.Policy()
}

// ReadRegister inherits up to the chain's head, and returns its number.
func (w *Writer) ReadRegister(ctx context.Context) (uint64, error) {
	if err := w.Migrations.CheckFolder(ctx); err != nil {
		return 0, err
	}
	head, public, err := w.Client.LastPublic(ctx, w.Key)
	if err != nil {
		return 0, err
	}
	return head.Number, w.readRegisterUpTo(ctx, &head, public.Snapshot)
}

// readRegisterUpTo is readRegister for a caller that has rechecked the folder, and has just read the head.
func (w *Writer) readRegisterUpTo(ctx context.Context, head *format.Header, snapshot uint64) error {
	err := w.CheckNotAstray(ctx, head.Number)
	archived := new(archive.Manifest)
	if err == nil && (head.Account != (format.Hash{}) || w.options.Bank) {
		archived, err = w.Reader.ArchiveToSkipTo(ctx)
	}
	if err != nil {
		return err
	}
	return w.Reader.Inherit(ctx, head, snapshot, archived)
}

// takeOver reads all that the writer must know of a chain that ends in another writer's transition. It runs outside the loop.
func (w *Writer) takeOver(base, head uint64, account *format.Account) (*recovered, error) {
	var e *api.Event
	var first errgroup.Group
	archived := new(archive.Manifest)
	first.Go(func() (err error) {
		e, err = history.Rebuild(w.Life, w.Client, w.Key, head, w.Reader.CaughtUpTo)
		return err
	})
	first.Go(func() error { return w.CheckNotAstray(w.Life, head) })
	if account != nil || w.options.Bank {
		first.Go(func() (err error) {
			archived, err = w.Reader.ArchiveToSkipTo(w.Life)
			return err
		})
	}
	err := first.Wait()
	var glance sync.WaitGroup // only now, since the first read has found out which operator is fast
	glance.Go(func() { w.glanceAtAccount(account) })
	defer glance.Wait()
	if err == nil && (e.Account != (format.Hash{}) || api.ExtrasOf(e).Registered) {
		err = w.Reader.Inherit(w.Life, &e.Header, api.ExtrasOf(e).Snapshot, archived)
	}
	if err != nil {
		return nil, err
	}
	found, err := w.recoverEvents(base, e)
	if history.Spoiled(w.Key, err) {
		return &recovered{keep: api.ExtrasOf(e).Keep, events: []*api.Event{e}}, nil
	}
	return found, err
}

// Inherited implements writer.Host.
func (w host) Inherited(p *writer.Payment) (writer.Result, bool) {
	result, known := w.inheritedResult(p.ID, &p.Terms)
	if !known && w.Reader.MayHaveForgotten(p.ID) { // Prepare may have read and forgotten it while the payment waited
		p.Searched, p.Familiar = false, true
	}
	return result, known
}

// inheritedResult returns the result of an id that the chain records. With nil terms, it is for whatever the id paid.
func (w *Writer) inheritedResult(id string, terms *format.Hash) (writer.Result, bool) {
	var paid ledger.PastPayout
	switch found, err := layout.Get(w.Book.Store, api.PayoutStoreKey(w.Client.Net, id), paid.Code); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case !found:
		return writer.Result{}, false
	}
	return PayoutResult(id, &paid, terms, refusedElsewhere), true
}

// PayoutResult returns what a committed payout means to a request with these terms, which may be nil. The reason is a refusal's.
func PayoutResult(id string, paid *ledger.PastPayout, terms *format.Hash, reason string) writer.Result {
	result := writer.Result{Outcome: writer.Saved, NoteID: paid.Note, Number: paid.Number, Earlier: true}
	if paid.Refuses() {
		result = writer.Result{Outcome: writer.Refused, Cause: api.RefusalIn(&paid.Payout, reason).Again()}
	}
	// A refusal of any terms records none. Nor does a rebooked payment, whose repeat rebookedResult judges.
	if terms == nil || *terms == keyed.AnyTerms || paid.Terms == [16]byte{} {
		return result
	}
	wanted := *terms
	if paid.Refuses() {
		wanted = keyed.Refusal(wanted)
	}
	if paid.Terms != [16]byte(wanted[:]) {
		return writer.KeyReused(id)
	}
	return result
}
