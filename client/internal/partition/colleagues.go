package partition

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/auditing"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A desk's writer keeps up with its account's amendments, so that it pays no desk that has left, and can consume
// what a new one pays. It asks at its first claim, every rosterEvery, and when a note comes from an unknown colleague.
// Its next transition then carries the newer account. Only such a note has to wait for the answer.
const (
	rosterEvery    = 2 * time.Second
	rosterPatience = time.Second // at the first claim
)

// RefreshAccount reads the account's amendments. It runs outside the loop.
func (w *Writer) RefreshAccount(ctx context.Context, known *format.Account) (*format.Account, error) {
	amended, err := w.Client.ReadAccount(ctx, w.Key, known, 0)
	if remote.Denied(err) { // as for a desk that has left
		return known, nil
	}
	latest := known.Newer(amended)
	if err == nil && (latest.Version() > known.Version() || !w.readRoster.Load()) {
		w.InLoop(func() {
			w.LearnAccount(latest)
			w.readRoster.Store(true)
		})
	}
	return latest, err
}

// glanceAtAccount is refreshAccount for a claim, which goes on if the account's shard is silent.
// That is so once the writer's own has answered a later question. Until then, the line may just be slow.
func (w *Writer) glanceAtAccount(known *format.Account) {
	if known == nil {
		return
	}
	ctx, cancel := context.WithCancel(w.Life)
	defer cancel()
	defer time.AfterFunc(min(rosterPatience, w.Client.Pool.Timeout/4), func() {
		_, _ = w.Client.Head(ctx, w.Key, w.Key.Address()) // an outage is for the claim to report
		cancel()
	}).Stop()
	_, _ = w.RefreshAccount(ctx, known)
}

func (w *Writer) followAccount() {
	for closed := 0; pause.For(w.Life, rosterEvery); closed = w.closeLeavers(closed) {
		_, _ = w.RefreshAccount(w.Life, w.Account()) // an outage is for the writes to report
		w.emptyOwnAccount(w.Life)
	}
}

// meetSenders makes sure that the writer knows each desk of its account that has paid one of these notes.
// A stamp that the latest amendments do not explain is an operator's forgery, and its note is left out.
func (w *Writer) meetSenders(ctx context.Context, a *booking.Arrivals) (err error) {
	account := w.Account()
	if account == nil {
		return nil
	}
	id := account.ID(w.Client.Net)
	unknown := func(note *format.Note) bool {
		return note.Stamp != nil && note.Stamp.Account == id && account.Index(note.Stamp.Partition) < 0
	}
	if !slices.ContainsFunc(a.Sealed, unknown) {
		return nil
	}
	account, err = w.RefreshAccount(ctx, account)
	if err != nil {
		return err
	}
	for i := len(a.Sealed) - 1; i >= 0; i-- {
		if unknown(a.Sealed[i]) {
			a.Leave(i)
		}
	}
	return nil
}

// Owes reports whether a desk has debts of an earlier release that it has not swept,
// or holds a return for a payer whose mailbox is full. It is as new as the last Claim or Prepare.
func (w *Writer) Owes() (bool, error) {
	owed, owedErr := w.HasDebts(w.Life)
	held, heldErr := w.HoldsReturns()
	return owed || held, errors.Join(owedErr, heldErr)
}

// HoldsReturns reports whether the money of some consumed note has yet to go back. A later Receive sends it, even if no note waits.
func (w *Writer) HoldsReturns() (bool, error) {
	held, err := w.FirstKeys(1, money.HeldTable, ledger.HeldPrefix)
	return len(held) > 0, err
}

func (w *Writer) voidDebts(ctx context.Context) (auditing.VoidDebts, error) {
	return auditing.FindVoidDebts(ctx, w.Client, w.Key, func(prefix string) (bool, error) {
		first, err := w.Book.Register.NextKey(prefix, ledger.OwedEnd)
		return strings.HasPrefix(first, prefix), err
	})
}

// HasDebts reports whether the register holds a debt that is not void.
func (w *Writer) HasDebts(ctx context.Context) (bool, error) {
	void, err := w.voidDebts(ctx)
	if err != nil {
		return false, err
	}
	for key, err := range w.Book.Register.Keys(ledger.OwedPrefix, ledger.OwedEnd) {
		if err != nil || !void.Has(key) {
			return err == nil, err
		}
	}
	return false, nil
}
