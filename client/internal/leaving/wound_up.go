package leaving

import (
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/settling"
	"noterelay.example/noterelay/client/internal/trading"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// CheckWoundUp returns ErrStranded, with what to do, unless a desk can leave without loss. It fences nobody.
func CheckWoundUp(ctx context.Context, c partition.Opener, key format.Key) error {
	return partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) error {
		return checkWoundUp(ctx, w)
	})
}

// checkWoundUp looks in the order in which money moves, so it misses none that a running desk moves meanwhile.
func checkWoundUp(ctx context.Context, w *partition.Writer) error {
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
	return checkRegister(ctx, w, remote.HeirOf(standing))
}

func checkNoneHeld(w *partition.Writer) error {
	if held, err := w.HoldsReturns(); err != nil || !held {
		return err
	}
	return members.Stranded("this desk holds returns that it could not send yet. Keep it running, or hand over again once their payers' mailboxes have room")
}

func checkRegister(ctx context.Context, w *partition.Writer, heir *format.Address) error {
	switch owed, err := w.HasDebts(ctx); {
	case err != nil:
		return err
	case owed:
		return members.Stranded("this desk owes wallets money that it has not swept to their tellers. Have it receive, or hand over to a desk that stays")
	}
	if err := checkNoneHeld(w); err != nil {
		return err
	}
	if some, err := trading.HasOffers(w); err != nil {
		return err
	} else if some {
		return members.Stranded("this desk has money in offers. Cancel them, or hand over to a desk that stays")
	}
	if some, err := trading.HasUnansweredTakes(ctx, w); err != nil {
		return err
	} else if some {
		return members.Stranded("a take of this desk's has no answer yet. See that each teller runs, and try again")
	}
	if err := settling.CheckNoSuspense(w); err != nil {
		return err
	}
	if err := w.Migrations.CheckConverted(ctx); err != nil {
		return err
	}
	if _, _, err := planBequest(ctx, w, heir); err != nil {
		return err
	}
	for handed, err := range w.Handed() {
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
