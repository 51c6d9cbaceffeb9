package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A chain carries the idempotency keys that it paid or refused, and the edits of its register, inside
// its encrypted changes. A writer reads all that it missed before it signs anything. So a payment
// that is repeated at a standby is not made again, and the standby credits what the last writer would.

func payoutKey(net *Network, id string) [16]byte {
	digest := net.Digest("idempotency key", func(c *codec.Coder) { c.Text(&id, MaxID) })
	return [16]byte(digest[:])
}

func payoutStoreKey(net *Network, id string) string {
	key := payoutKey(net, id)
	return layout.PayoutPrefix + string(key[:])
}

// payouts returns what a transition records of its payments.
func (p *pending) payouts(net *Network) (payouts []ledger.Payout) {
	for i, batch := range p.batches() {
		for j, paid := range batch {
			if paid.ID != "" {
				payouts = append(payouts, ledger.Payout{Key: batchKey(net, paid.ID, j), Terms: [16]byte(p.payments[i].Terms[:]), Note: paid.NoteID})
			}
		}
	}
	for _, declined := range p.declined() {
		terms := keyed.Refusal(declined.Terms)
		payouts = append(payouts, ledger.Payout{Key: payoutKey(net, declined.ID), Terms: [16]byte(terms[:])})
	}
	return payouts
}

// Prepare reads the idempotency keys and the records that other writers have put in the chain, and
// returns the number of the last transition read. It fences nobody, and shortens a later takeover.
func (w *Writer) Prepare(ctx context.Context) (uint64, error) {
	head, err := w.readRegister(ctx)
	if err != nil {
		return 0, err
	}
	if err := w.forgetNowAndThen(ctx); err != nil {
		return head, err
	}
	filled, end := w.book.gap.bounds()
	err = w.fillDesksGap(ctx, auditReaders, w.countProgress(0, end-filled))
	if err == nil && filled < end && w.book.gap.closed() {
		err = w.book.store.Merge()
	}
	return head, err
}

// ReadPolicy is Policy for a writer that has not claimed its chain. It fences nobody, and reads no more than a takeover would.
func (w *Writer) ReadPolicy(ctx context.Context) (*Policy, error) {
	if _, err := w.readRegister(ctx); err != nil {
		return nil, err
	}
	return w.Policy()
}

// readRegister inherits up to the chain's head, and returns its number.
func (w *Writer) readRegister(ctx context.Context) (uint64, error) {
	if err := w.recheckFolder(ctx); err != nil {
		return 0, err
	}
	head, public, err := w.client.lastPublic(ctx, w.key)
	if err == nil {
		err = w.checkNotAstray(ctx, head.Number)
	}
	archived := new(archive.Manifest)
	if err == nil && head.Account != (Hash{}) {
		archived, err = w.archiveToSkipTo(ctx)
	}
	if err != nil {
		return 0, err
	}
	return head.Number, w.inherit(ctx, &head, public.Snapshot, archived)
}

// takeOver reads all that the writer must know of a chain that ends in another writer's transition. It runs outside the loop.
func (w *Writer) takeOver(base, head uint64, account *Account) (*recovered, error) {
	var e *Event
	var first errgroup.Group
	archived := new(archive.Manifest)
	first.Go(func() (err error) {
		e, err = w.client.rebuild(w.life, w.key, head, w.caughtUpTo)
		return err
	})
	first.Go(func() error { return w.checkNotAstray(w.life, head) })
	if account != nil {
		first.Go(func() (err error) {
			archived, err = w.archiveToSkipTo(w.life)
			return err
		})
	}
	err := first.Wait()
	var glance sync.WaitGroup // only now, since the first read has found out which operator is fast
	glance.Go(func() { w.glanceAtAccount(account) })
	defer glance.Wait()
	if err == nil && (e.Account != (Hash{}) || e.registered) {
		err = w.inherit(w.life, &e.Header, e.snapshot, archived)
	}
	if err != nil {
		return nil, err
	}
	found, err := w.recoverEvents(base, e)
	if spoiled(w.key, err) {
		return &recovered{e.keep, []*Event{e}}, nil
	}
	return found, err
}

// caughtUpTo reports a step of a catch-up, which gives those who wait for it more time.
func (w *Writer) caughtUpTo(done, total uint64) {
	if !w.retraced.isNew(done, total) {
		return
	}
	w.post(w.core.Advanced)
	if w.options.Progress != nil {
		w.options.Progress(done, total)
	}
}

// Inherited implements writer.Host.
func (w host) Inherited(p *writer.Payment) (writer.Result, bool) {
	result, known := w.inheritedResult(p.ID, &p.Terms)
	if !known && w.mayHaveForgotten(p.ID) { // Prepare may have read and forgotten it while the payment waited
		p.Searched, p.Familiar = false, true
	}
	return result, known
}

// inheritedResult returns the result of an id that the chain records. With nil terms, it is for whatever the id paid.
func (w *Writer) inheritedResult(id string, terms *Hash) (writer.Result, bool) {
	var paid ledger.PastPayout
	switch found, err := layout.Get(w.book.store, payoutStoreKey(w.client.net, id), paid.Code); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case !found:
		return writer.Result{}, false
	}
	return payoutResult(id, &paid, terms, refusedElsewhere), true
}

// payoutResult returns what a committed payout means to a request with these terms, which may be nil. The reason is a refusal's.
func payoutResult(id string, paid *ledger.PastPayout, terms *Hash, reason string) writer.Result {
	result := writer.Result{Outcome: writer.Saved, NoteID: paid.Note, Number: paid.Number, Earlier: true}
	if paid.Refuses() {
		result = writer.Result{Outcome: writer.Refused, Cause: closedKey(reason)}
	}
	if terms == nil {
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
