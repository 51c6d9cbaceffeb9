package client

import (
	"context"
	"errors"
	"slices"
	"time"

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

// refreshAccount reads the account's amendments. It runs outside the loop.
func (w *Writer) refreshAccount(ctx context.Context, known *Account) (*Account, error) {
	amended, err := w.client.readAccount(ctx, w.key, known, 0)
	if denied(err) { // as for a desk that has left
		return known, nil
	}
	latest := known.Newer(amended)
	if err == nil && (latest.Version() > known.Version() || !w.readRoster.Load()) {
		w.inLoop(func() {
			w.account.Store(latest.Newer(w.account.Load()))
			w.readRoster.Store(true)
		})
	}
	return latest, err
}

// glanceAtAccount is refreshAccount for a claim, which goes on if the account's shard is silent.
// That is so once the writer's own has answered a later question. Until then, the line may just be slow.
func (w *Writer) glanceAtAccount(known *Account) {
	if known == nil {
		return
	}
	ctx, cancel := context.WithCancel(w.life)
	defer cancel()
	defer time.AfterFunc(min(rosterPatience, w.client.pool.Timeout/4), func() {
		_, _ = w.client.Head(ctx, w.key, w.key.Address()) // an outage is for the claim to report
		cancel()
	}).Stop()
	_, _ = w.refreshAccount(ctx, known)
}

func (w *Writer) followAccount() {
	for closed := 0; pause.For(w.life, rosterEvery); closed = w.closeLeavers(closed) {
		_, _ = w.refreshAccount(w.life, w.account.Load()) // an outage is for the writes to report
		w.emptyOwnAccount(w.life)
	}
}

// meetSenders makes sure that the writer knows each desk of its account that has paid one of these notes.
// A stamp that the latest amendments do not explain is an operator's forgery, and its note is left out.
func (w *Writer) meetSenders(ctx context.Context, a *arrivals) (err error) {
	account := w.account.Load()
	if account == nil {
		return nil
	}
	id := account.ID(w.client.net)
	unknown := func(note *Note) bool {
		return note.Stamp != nil && note.Stamp.Account == id && account.Index(note.Stamp.Partition) < 0
	}
	if !slices.ContainsFunc(a.sealed, unknown) {
		return nil
	}
	account, err = w.refreshAccount(ctx, account)
	if err != nil {
		return err
	}
	for i := len(a.sealed) - 1; i >= 0; i-- {
		if unknown(a.sealed[i]) {
			a.leave(i)
		}
	}
	return nil
}

// Owes reports whether a desk has debts of an earlier release that it has not swept,
// or holds a return for a payer whose mailbox is full. It is as new as the last Claim or Prepare.
func (w *Writer) Owes() (bool, error) {
	owed, owedErr := w.hasDebts(w.life)
	held, heldErr := w.HoldsReturns()
	return owed || held, errors.Join(owedErr, heldErr)
}

// HoldsReturns reports whether the money of some consumed note has yet to go back. A later Receive sends it, even if no note waits.
func (w *Writer) HoldsReturns() (bool, error) {
	held, err := w.firstKeys(1, money.HeldTable, ledger.HeldPrefix)
	return len(held) > 0, err
}
