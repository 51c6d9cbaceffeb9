package client

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A chain carries the idempotency keys that it paid, and the edits of its register, inside
// its encrypted changes. A writer reads all that it missed before it signs anything. So a payment
// that is repeated at a standby is not made again, and the standby credits what the last writer would.

// payoutPrefix, and a Payout's Key, is the store's key of an inherited payout.
const payoutPrefix = "o"

// A span's pages are read one after another, and its last page is partly wasted.
// So spans are short until every reader has one.
const (
	minInheritSpan = auditSpan / 16
	maxInheritSpan = auditSpan / 4
)

func payoutKey(net *Network, id string) [16]byte {
	digest := net.Digest("idempotency key", func(c *codec.Coder) { c.Text(&id, MaxID) })
	return [16]byte(digest[:])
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
	return payouts
}

// Prepare reads the idempotency keys and the records that other writers have put in the chain, and
// returns the number of the last transition read. It fences nobody, and shortens a later takeover.
func (w *Writer) Prepare(ctx context.Context) (uint64, error) {
	head, public, err := w.client.lastPublic(ctx, w.key)
	if err != nil {
		return 0, err
	}
	return head.Number, w.inherit(ctx, &head, public.Snapshot)
}

// takeOver reads all that the writer must know of a chain that ends in another writer's transition. It runs outside the loop.
func (w *Writer) takeOver(base, head uint64, account *Account) (*recovered, error) {
	e, err := w.client.rebuild(w.life, w.key, head, w.caughtUpTo)
	var glance sync.WaitGroup // only now, since the first read has found out which operator is fast
	glance.Go(func() { w.glanceAtAccount(account) })
	defer glance.Wait()
	if err == nil && (e.Account != (Hash{}) || e.registered) {
		err = w.inherit(w.life, &e.Header, e.snapshot)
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

// inherit stores the payouts and the edits of the transitions up to the last, which names a snapshot.
func (w *Writer) inherit(ctx context.Context, last *Header, snapshot uint64) error {
	if last.Account != (Hash{}) { // no desk writes one, so a thief did
		snapshot = 0
	}
	head := last.Number
	base := w.book.register.SkipTo(min(snapshot, head))
	if base >= head {
		return nil
	}
	var mu sync.Mutex
	var done uint64
	progress := func(count uint64) {
		mu.Lock()
		defer mu.Unlock()
		done += count
		w.caughtUpTo(done, head-base)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReaders)
	length := min(max((head-base)/auditReaders+1, minInheritSpan), maxInheritSpan)
	turn := make(chan struct{})
	close(turn)
	for from := base + 1; from <= head && ctx.Err() == nil; from += length {
		s := &span{from: from, to: min(from+length-1, head), turn: turn, ended: make(chan struct{})}
		turn = s.ended
		group.Go(func() error { return w.inheritSpan(ctx, s, progress) })
	}
	interrupted := context.Cause(ctx)
	return cmp.Or(group.Wait(), interrupted)
}

// A span is a part of a chain. Spans are read at the same time, but a later edit
// replaces an earlier one, so each keeps its edits until the span before it has ended.
type span struct {
	from, to    uint64
	turn, ended chan struct{}
}

// maxSpanEdits is how many edits a span keeps before it stops reading, and waits for its turn.
const maxSpanEdits = 1 << 15

func (w *Writer) inheritSpan(ctx context.Context, s *span, progress func(count uint64)) error {
	var kept []register.Edits // of the transitions from s.from on
	keptEdits := 0
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: s.from, Changes: true}, s.to) {
		if err != nil {
			return err
		}
		edits, err := w.inheritPayouts(page, s.to)
		if err != nil {
			return err
		}
		for _, e := range edits {
			kept, keptEdits = append(kept, e), keptEdits+len(e)
		}
		progress(uint64(len(edits)))
		if keptEdits > maxSpanEdits {
			if err := w.learnInTurn(ctx, s, kept); err != nil {
				return err
			}
			kept, keptEdits = nil, 0
		}
	}
	err := w.learnInTurn(ctx, s, kept)
	if err == nil {
		close(s.ended)
	}
	return err
}

// inheritPayouts stores the payouts of a page's transitions up to a number, and returns the edits of each.
// The register's number vouches for the payouts too, so they are stored first.
func (w *Writer) inheritPayouts(page *wire.History, to uint64) (edits []register.Edits, err error) {
	var payouts []statestore.Edit
	for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
		h := &page.Stretch.Headers[i]
		change, openErr := ledger.OpenChange(w.client.net, w.key, h, page.Changes[i])
		paid, paidErr := change.AllPayouts(h.Number)
		if err := cmp.Or(openErr, paidErr); err != nil && !spoiled(w.key, err) {
			return nil, err
		}
		for _, payout := range paid {
			payouts = append(payouts, put(payoutPrefix+string(payout.Key[:]), payout.Code))
		}
		edits = append(edits, editsOf(change))
	}
	if len(payouts) > 0 {
		err = w.book.store.Apply(payouts)
	}
	return edits, err
}

// learnInTurn stores the edits of a span's first transitions, and takes those off the span.
func (w *Writer) learnInTurn(ctx context.Context, s *span, edits []register.Edits) error {
	select {
	case <-s.turn:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for _, e := range edits {
		w.book.register.Learn(s.from, e)
		s.from++
	}
	return w.book.write()
}

// caughtUpTo reports a step of a catch-up, which gives those who wait for it more time.
func (w *Writer) caughtUpTo(done, total uint64) {
	w.post(w.core.Advanced)
	if w.options.Progress != nil {
		w.options.Progress(done, total)
	}
}

// Inherited implements writer.Host.
func (w host) Inherited(p *writer.Payment) (writer.Result, bool) {
	return w.inheritedResult(p.ID, &p.Terms)
}

// inheritedResult returns the result of an id that the chain records. With nil terms, it is for whatever the id paid.
func (w *Writer) inheritedResult(id string, terms *Hash) (writer.Result, bool) {
	var paid ledger.PastPayout
	key := payoutKey(w.client.net, id)
	switch found, err := get(w.book.store, payoutPrefix+string(key[:]), paid.Code); {
	case err != nil:
		return writer.Result{Outcome: writer.InDoubt, Cause: err}, true
	case !found:
		return writer.Result{}, false
	case terms != nil && paid.Terms != [16]byte(terms[:]):
		return writer.KeyReused(id), true
	}
	return writer.Result{Outcome: writer.Saved, NoteID: paid.Note, Number: paid.Number}, true
}
