package partition

import (
	"context"
	"maps"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A wallet consumes by itself the advices that its application has had, so that its mailbox stays short.

// clear does so if there are enough. The caller holds w.wallet.reading.
func (w *Writer) clear(ctx context.Context, fetched *wire.Page) {
	if !w.isClearingDue() {
		return
	}
	seen, taken := w.Wallet.Copy().Seen, map[format.NoteMark]bool{}
	keep := func(n *format.Note) bool {
		m := n.ID.Mark()
		clears := api.IsFromTeller(w.Client.Net, n) && len(seen[m]) > 0
		taken[m] = taken[m] || clears
		return clears
	}
	if w.receiveOnly(ctx, selection{keep, fetched}) == nil { // or else they wait for the next time
		w.Wallet.With(func(p *wallets.Purse) {
			maps.DeleteFunc(p.Seen, func(m format.NoteMark, _ api.Gist) bool { return taken[m] })
		})
	}
}

func (w *Writer) isClearingDue() (due bool) {
	w.Wallet.With(func(p *wallets.Purse) {
		due = w.mayClear() && !p.Desk && len(p.Seen) >= wallets.ClearAt && p.Clearable() >= wallets.ClearAt
	})
	return due
}

func (w *Writer) mayClear() bool { return w.Err() == nil && !w.turns.following.Load() }

// clearIfDue is clear for a wallet that has not looked lately. Another device may have consumed its advices, and must not be fenced for nothing.
// One that may not clear looks now and then too, since only a look shows which advices it can forget.
func (w *Writer) clearIfDue(ctx context.Context) {
	grown := false
	w.Wallet.With(func(p *wallets.Purse) { grown = !w.mayClear() && len(p.Seen) >= 2*w.Wallet.Waited+wallets.ClearAt })
	if !grown && !w.isClearingDue() || !w.Wallet.Reading.TryLock() {
		return
	}
	defer w.Wallet.Reading.Unlock()
	if g, err := w.Wallet.Look(ctx, 0, 0); err == nil {
		w.clear(ctx, g.Whole)
	}
}
