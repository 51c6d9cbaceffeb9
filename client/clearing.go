package client

import (
	"context"
	"maps"

	"noterelay.example/noterelay/internal/format/wire"
)

// A wallet consumes by itself the advices that its application has had, so that its mailbox stays short.

// clear does so if there are enough. The caller holds w.wallet.reading.
func (w *Writer) clear(ctx context.Context, fetched *wire.Page) {
	if !w.isClearingDue() {
		return
	}
	seen, taken := w.wallet.copy().seen, map[mark]bool{}
	keep := func(n *Note) bool {
		m := markOf(n.ID)
		clears := isFromTeller(w.client.net, n) && len(seen[m]) > 0
		taken[m] = taken[m] || clears
		return clears
	}
	if w.receiveOnly(ctx, selection{keep, fetched}) == nil { // or else they wait for the next time
		w.wallet.with(func(p *purse) { maps.DeleteFunc(p.seen, func(m mark, _ gist) bool { return taken[m] }) })
	}
}

func (w *Writer) isClearingDue() (due bool) {
	w.wallet.with(func(p *purse) { due = w.mayClear() && !p.desk && len(p.seen) >= ClearAt && p.clearable() >= ClearAt })
	return due
}

func (w *Writer) mayClear() bool { return w.Err() == nil && !w.turns.following.Load() }

// clearIfDue is clear for a wallet that has not looked lately. Another device may have consumed its advices, and must not be fenced for nothing.
// One that may not clear looks now and then too, since only a look shows which advices it can forget.
func (w *Writer) clearIfDue(ctx context.Context) {
	grown := false
	w.wallet.with(func(p *purse) { grown = !w.mayClear() && len(p.seen) >= 2*w.wallet.waited+ClearAt })
	if !grown && !w.isClearingDue() || !w.wallet.reading.TryLock() {
		return
	}
	defer w.wallet.reading.Unlock()
	if g, err := w.wallet.look(ctx, 0, 0); err == nil {
		w.clear(ctx, g.whole)
	}
}
