package client

import (
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A debt that falls short of a return usually shows that the wallet has spent that money. Not if the first release paid the wallet:
// it may have spent or returned that older money, which drew on the newer debt. The carry-over makes that up, so the return waits.

// awaitsCarryOver reports a return that lacks only a debt, from a key whose debt may be incomplete.
func (d *draft) awaitsCarryOver(note *Incoming) bool {
	origin := note.Returns
	if origin == nil || note.Amount == 0 || note.Discarded != "" || note.Declines() || !d.alreadySpent(note) {
		return false
	}
	if origin.Partition != d.key.Address() {
		return (note.firstPayee || isMarked(note, d.get)) && d.get(ledger.OutputKeyKey(origin.Partition)) != nil && !d.couldDeposit(note)
	}
	return note.firstPayee && d.wasPaid(note) && d.get(ledger.ReturnedKey(origin.Number, origin.Index)) == nil
}

// markFirstPayees adds to a hand-over's sums a mark for each outsider that an event of the first release paid.
func (w *Writer) markFirstPayees(e *Event, sums map[string]Amount) {
	account := w.account.Load()
	if !e.firstRelease || account == nil {
		return
	}
	for _, f := range e.flows(account) {
		if f.paid {
			sums[ledger.UnrecordedKey(w.key.Address(), f.Wallet)] = Amount{Lo: 1}
		}
	}
}

// firstPayees is whom a desk paid under the first release, as far as that has been read.
type firstPayees struct {
	mu      sync.Mutex
	paid    sums
	anyone  bool   // it made a payment that this folder does not show
	through uint64 // the last transition read
	done    bool
}

// recallFirstPayee finds out whether the first release may have paid a return's sender that asset. It runs outside the loop.
func (w *Writer) recallFirstPayee(note *Incoming) {
	account, f := w.account.Load(), &w.firstPayees
	if note.Returns == nil || note.Direct() || note.Declines() || account == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	head, _ := w.book.head()
	f.readFolder(w.book, head.Number)
	err := f.readChain(w, head.Number) // after an error the note is safer waiting, and it is asked again
	note.firstPayee = err != nil || note.recalled || f.anyone || f.paid[purse{note.From, note.Asset}] > 0
}

// readFolder goes on until the first release ends, or the folder lacks an event.
func (f *firstPayees) readFolder(b *book, head uint64) {
	if f.paid == nil {
		f.paid = sums{}
	}
	for !f.done && f.through < head {
		e, err := b.eventAfter(f.through)
		if err != nil || e.Number != f.through+1 || e.Rebuilt && !e.onlyJoins() || !e.Rebuilt && !e.firstRelease {
			return
		}
		f.through = e.Number
		for _, out := range e.Paid {
			f.paid.add(out.To, out.Asset, out.Amount)
		}
	}
}

// readChain goes on where the folder could not. The chain shows that a transition paid, but not whom.
func (f *firstPayees) readChain(w *Writer, head uint64) error {
	if f.done || f.through >= head {
		return nil
	}
	noOutputs := format.PaidHash(w.client.net, nil)
	for page, err := range w.client.walk(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: f.through + 1, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			change, _ := ledger.OpenChange(w.client.net, w.key, h, sealed) // a thief's may make no sense
			f.anyone = !change.Registered && h.PaidHash != noOutputs
			f.through, f.done = h.Number, f.anyone || change.Registered
			if f.done {
				return nil
			}
		}
	}
	return nil
}
