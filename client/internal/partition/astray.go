package partition

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// checkNotAstray must pass before the folder answers a repeat, or takes in more of a chain. That is known to reach number head.
func (w *Writer) checkNotAstray(ctx context.Context, head uint64) error {
	if err := w.findReach(ctx); err != nil {
		return err
	}
	return folder.CheckFurthest(ctx, w.Client, w.Key, w.Book, head)
}

// findReach finds the hash that an earlier release did not store of what it read past the folder's head.
// A chain loses its end, so one that has the last payment and the last refusal of that part has them all.
func (w *Writer) findReach(ctx context.Context) error {
	known := w.recheck.End
	if known <= w.Book.Furthest().Number {
		return nil
	}
	if err := folder.CheckFurthest(ctx, w.Client, w.Key, w.Book, 0); err != nil {
		return err
	}
	for _, payout := range w.recheck.Last {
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
func (w *Writer) checkListed(ctx context.Context, payout *ledger.PastPayout) error {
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
func (w *Writer) readCommitted(ctx context.Context, number uint64) (header *format.Header, change []byte, err error) {
	page, err := w.Client.ReadChain(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: number, Changes: true}, 0)
	switch {
	case err != nil:
		return nil, nil, err
	case len(page.Stretch.Headers) == 0:
		return nil, nil, writer.Astray(number)
	}
	return &page.Stretch.Headers[0], page.Changes[0], nil
}

// stopIfAhead keeps a writer from writing if its register has more than the chain that it has just claimed.
// Prepare may have read a newer writer's transitions since the claim. Only a second claim tells that from a loss.
func (w *Writer) stopIfAhead() {
	switch known := w.Book.Register.Known(); {
	case !w.Core.Confirmed() || known <= w.State().Number:
	case w.wasAhead:
		w.Core.Stop(writer.Astray(known))
	default:
		w.wasAhead = true
		w.Core.ClaimAgain()
	}
}
