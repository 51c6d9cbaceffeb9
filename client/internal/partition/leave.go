package partition

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// CheckWoundUp returns ErrStranded, with what to do, unless a desk can leave without loss. It fences nobody.
func CheckWoundUp(ctx context.Context, c *remote.Conn, key format.Key) error {
	return withScratchWriter(ctx, c, key, func(w *Writer) error {
		return w.checkWoundUp(ctx)
	})
}

// withScratchWriter gives use a writer with a temporary folder. A running desk locks its own, and a register can outgrow memory.
func withScratchWriter(ctx context.Context, c *remote.Conn, key format.Key, use func(*Writer) error) error {
	return withScratchWriterOf(ctx, c, key, WriterOptions{}, use)
}

func withScratchWriterOf(ctx context.Context, c *remote.Conn, key format.Key, options WriterOptions, use func(*Writer) error) error {
	folder, _ := os.MkdirTemp("", "noterelay-scratch-") // where there can be none, as in many containers, "" is memory
	options.State = folder
	w, err := OpenWriter(ctx, c, key, options)
	if err == nil {
		err = errors.Join(use(w), w.Close())
	}
	return errors.Join(err, os.RemoveAll(folder))
}

// checkWoundUp looks in the order in which money moves, so it misses none that a running desk moves meanwhile.
func (w *Writer) checkWoundUp(ctx context.Context) error {
	standing, err := w.Client.Standing(ctx, w.Key.Address(), true)
	if err != nil {
		return err
	}
	leaving := standing.Leaving != nil
	account, err := w.Client.JoinedAccount(ctx, w.Key)
	if err != nil {
		return err
	}
	if err := members.AwaitEarlierLeavers(ctx, w.Client, w.Key.Address(), account); err != nil {
		return err
	}
	for note, err := range w.Client.Inbox(ctx, w.Key) {
		if err != nil {
			return err
		}
		if leaving && note.Direct() {
			return members.ErrDirectNoteWaits
		}
		if leaving && members.CannotGoBack(w.Client.Net, account, standing.Leaving, note.Stamp) {
			return members.Stranded("a desk that has left paid this one, or did not take its payment. Hand over again, with this desk's own state folder")
		}
		if !leaving {
			return members.Stranded("this desk has waiting notes. Consume them and pay what they bring to a desk that stays, or hand over to one")
		}
	}
	state, err := wallets.Balance(ctx, w.Client, w.Key)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(state.Balances, func(b ledger.Balance) bool { return !b.Amount.IsZero() }) {
		return members.Stranded("this desk has a balance. Pay it to a desk that stays, or hand over to one")
	}
	if _, err := w.Prepare(ctx); err != nil {
		return err
	}
	return w.checkRegister(ctx, remote.HeirOf(standing))
}

func (w *Writer) checkNoneHeld() error {
	if held, err := w.HoldsReturns(); err != nil || !held {
		return err
	}
	return members.Stranded("this desk holds returns that it could not send yet. Keep it running, or hand over again once their payers' mailboxes have room")
}

func (w *Writer) checkRegister(ctx context.Context, heir *format.Address) error {
	switch owed, err := w.hasDebts(ctx); {
	case err != nil:
		return err
	case owed:
		return members.Stranded("this desk owes wallets money that it has not swept to their tellers. Have it receive, or hand over to a desk that stays")
	}
	if err := w.checkNoneHeld(); err != nil {
		return err
	}
	if some, err := w.hasOffers(); err != nil {
		return err
	} else if some {
		return members.Stranded("this desk has money in offers. Cancel them, or hand over to a desk that stays")
	}
	if err := w.checkNoSuspense(); err != nil {
		return err
	}
	if err := w.checkConverted(ctx); err != nil {
		return err
	}
	if _, _, err := w.planBequest(ctx, heir); err != nil {
		return err
	}
	for handed, err := range w.handed() {
		if err != nil {
			return err
		}
		if heir == nil {
			return members.Stranded(fmt.Sprintf("this desk has handed over to %v, and its chain does not name that heir. Hand over again", handed.To))
		}
		consumed, err := w.Client.Consumed(ctx, handed.To, handed.Note)
		if err != nil {
			return err
		}
		if !consumed {
			return members.Stranded(fmt.Sprintf("%v has not yet consumed all that this desk handed over. Have it receive, and make room if that says so", handed.To))
		}
	}
	return nil
}
