package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A desk's chain carries the idempotency keys that it paid, inside its encrypted
// changes. A writer reads all that it missed before it signs anything, so a
// payment that is repeated at a standby is found, and not made again.

// payoutPrefix, and a Payout's Key, is the store's key of an inherited payout.
const payoutPrefix = "o"

// inheritedKey holds the number up to which all payouts are known, if that is past the head.
const inheritedKey = "i"

// A span's pages are read one after another, and its last page is partly wasted.
// So spans are short until every reader has one.
const (
	minInheritSpan = auditSpan / 16
	maxInheritSpan = auditSpan / 4
)

// inherited is a payout that was read from the chain.
type inherited struct {
	ledger.Payout
	number uint64
}

func (i *inherited) code(c *codec.Coder) {
	i.Code(c)
	codec.Uint(c, &i.number)
}

func payoutKey(net *Network, id string) [16]byte {
	digest := net.Digest("idempotency key", func(c *codec.Coder) { c.Text(&id, MaxID) })
	return [16]byte(digest[:])
}

// payouts returns what a transition records of its payments. A lone partition's records nothing.
func (p *pending) payouts(net *Network) (payouts []ledger.Payout) {
	for i, paid := range p.Paid {
		if paid.ID != "" && p.signed.Account != (Hash{}) {
			payouts = append(payouts, ledger.Payout{Key: payoutKey(net, paid.ID), Terms: [16]byte(p.payments[i].fingerprint[:]), Note: paid.NoteID})
		}
	}
	return payouts
}

// Prepare reads the idempotency keys that other writers have paid, and returns the
// number of the last transition read. It fences nobody, and shortens a later takeover.
func (w *Writer) Prepare(ctx context.Context) (uint64, error) {
	head, err := w.client.Head(ctx, w.key, w.key.Address())
	if err != nil || head.Account == (Hash{}) {
		return 0, err
	}
	return head.Number, w.inherit(ctx, w.State().Number, head.Number)
}

// inherit stores the payouts of the transitions after base, up to head. It runs outside the loop.
func (w *Writer) inherit(ctx context.Context, base, head uint64) error {
	prepared, err := w.book.number(inheritedKey)
	base = max(base, prepared)
	if err != nil || base >= head {
		return err
	}
	var mu sync.Mutex
	var done uint64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReaders)
	span := min(max((head-base)/auditReaders+1, minInheritSpan), maxInheritSpan)
	for from := base + 1; from <= head && ctx.Err() == nil; from += span {
		group.Go(func() error {
			return w.inheritSpan(ctx, from, min(from+span-1, head), func(count uint64) {
				mu.Lock()
				defer mu.Unlock()
				done += count
				w.caughtUpTo(done, head-base)
			})
		})
	}
	interrupted := context.Cause(ctx)
	if err := cmp.Or(group.Wait(), interrupted); err != nil {
		return err
	}
	return w.book.write(putNumber(inheritedKey, head))
}

func (w *Writer) inheritSpan(ctx context.Context, from, to uint64, progress func(count uint64)) error {
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: from, Changes: true}, to) {
		if err != nil {
			return err
		}
		var edits []statestore.Edit
		count := min(uint64(len(page.Changes)), to-page.Stretch.Headers[0].Number+1)
		for i := range count {
			h := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(w.client.net, w.key, h, page.Changes[i])
			if err != nil {
				return err
			}
			for _, payout := range change.Payouts {
				edits = append(edits, put(payoutPrefix+string(payout.Key[:]), (&inherited{payout, h.Number}).code))
			}
		}
		if err := w.book.store.Apply(edits); err != nil {
			return err
		}
		progress(count)
	}
	return nil
}

// caughtUpTo reports a step of a catch-up, which gives those who wait for it more time.
func (w *Writer) caughtUpTo(done, total uint64) {
	w.post(func() {
		w.progress = time.Now()
		for _, p := range w.till.queue {
			w.renew(p)
		}
	})
	if w.options.Progress != nil {
		w.options.Progress(done, total)
	}
}

// recallInherited returns the outcome of a key that another writer paid.
func (w *Writer) recallInherited(p *payment) (result Result, known bool) {
	if p.ID == "" {
		return result, false
	}
	var paid inherited
	key := payoutKey(w.client.net, p.ID)
	switch found, err := get(w.book.store, payoutPrefix+string(key[:]), paid.code); {
	case err != nil:
		return inDoubt(NoteID{}, err), true
	case !found:
		return result, false
	case paid.Terms != [16]byte(p.fingerprint[:]):
		return keyReused(p.ID), true
	}
	return Result{Outcome: Saved, NoteID: paid.Note, Number: paid.number}, true
}

// settleInherited answers the open payments that the catch-up found to be made already.
func (w *Writer) settleInherited() {
	settle := func(p *payment) bool {
		result, known := w.recallInherited(p)
		if known {
			w.till.tell(p, result)
			delete(w.till.byID, p.ID) // even if in doubt, since it leaves the till
		}
		return known
	}
	w.till.queue, w.till.refusals = slices.DeleteFunc(w.till.queue, settle), slices.DeleteFunc(w.till.refusals, settle)
}
