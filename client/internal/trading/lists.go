package trading

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A teller books what its mailbox had before an order was made, before that order. So a desk's offer, its price and
// its end are saved only once each teller's mailbox has the note. Until then they are in doubt.

// ErrOffersMayStand reports that a desk's key is replaced, and that the earlier keys' offers may still be taken.
var ErrOffersMayStand = errors.New("the earlier keys are stopped, but their offers may still be taken")

var errOnItsWay = fmt.Errorf("%w: a teller has yet to get it, as when its mailbox or the operators' disks are full",
	link.ErrTimeout)

type listRule = func(*booking.Draft) money.Verdict

// commitLists commits a step that sends lists. It returns that transition, or nil if a list is still owed, which the
// writer then sends by itself. The error is ErrRefused or ErrInDoubt.
func commitLists(ctx context.Context, w *partition.Writer, rule listRule) (sent *api.Event, _ error) {
	var in *api.Event
	switch verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { in = d.Event; return rule(d) }); {
	case errors.Is(err, api.ErrInDoubt):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", api.ErrRefused, err)
	case verdict.Outcome == money.Refused:
		return nil, fmt.Errorf("%w: %w", api.ErrRefused, verdict.Reason)
	case verdict.Reason != slip.None:
		return nil, nil
	}
	return in, nil
}

// saveLists is commitLists, and returns once the tellers' mailboxes have the lists.
func saveLists(ctx context.Context, w *partition.Writer, rule listRule) error {
	sent, err := commitLists(ctx, w, rule)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, w.Client.Pool.Timeout, errOnItsWay)
	defer cancel()
	for sent == nil && err == nil {
		sent, err = commitLists(ctx, w, relistOnceThereIsRoom)
	}
	if err == nil {
		err = w.Client.AwaitArrival(ctx, api.Payer{Chain: w.Key.Address(), Number: sent.Number}, listsIn(sent))
	}
	if errors.Is(err, api.ErrRefused) { // which holds only of the second step
		err = errors.New(err.Error())
	}
	if err != nil && !errors.Is(err, api.ErrInDoubt) {
		err = fmt.Errorf("%w: %w", api.ErrInDoubt, err)
	}
	return err
}

func relistOnceThereIsRoom(d *booking.Draft) money.Verdict {
	if slices.ContainsFunc(d.Account.Tellers.Addresses, d.Facts.Full) {
		return money.Verdict{Outcome: money.NoRoom}
	}
	return d.Relist()
}

func listsIn(e *api.Event) func() ([]format.NoteID, error) {
	return func() (lists []format.NoteID, _ error) {
		for _, out := range e.Relayed {
			if out.Kind == api.KindList {
				lists = append(lists, out.NoteID)
			}
		}
		return lists, nil
	}
}

// awaitShares puts a desk's offer that has committed in doubt, unless the tellers' mailboxes get it in time.
func awaitShares(ctx context.Context, w *partition.Writer, id string, made api.Result) api.Result {
	if made.Outcome != api.Saved || made.Number == 0 {
		return made
	}
	ctx, cancel := context.WithTimeoutCause(ctx, w.Client.Pool.Timeout, errOnItsWay)
	defer cancel()
	shares := func() ([]format.NoteID, error) { return w.NotesOf(ctx, id, made) }
	if err := w.Client.AwaitArrival(ctx, api.Payer{Chain: w.Key.Address(), Number: made.Number}, shares); err != nil {
		made.Outcome, made.Err = api.InDoubt, fmt.Errorf("%w: the offer is sent: %w", api.ErrInDoubt, err)
	}
	return made
}

// WithdrawOffers ends all of a desk's offers, and does not wait for their money. A desk that has had any sends its
// lists at each call, since those of the last may still be on their way.
func WithdrawOffers(ctx context.Context, w *partition.Writer) (err error) {
	var owes bool
	if !w.InLoop(func() { owes, err = w.MayOweLists() }) {
		return link.ErrClosed
	}
	if err != nil || len(w.Account().Tellers.Addresses) == 0 {
		return err
	}
	if list, err := w.Book.Register.Get(money.ListKey(w.Key.Address())); err != nil || list == nil && !owes {
		return err
	}
	return saveLists(ctx, w, (*booking.Draft).Withdraw)
}

// DisownOffers has a desk's new key end the earlier keys' offers. After an error any later writer of the key does so.
// If the desk must be reconciled first, the offers have ended already.
func DisownOffers(ctx context.Context, c partition.Opener, key format.Key) error {
	account, err := c.AccountIfAny(ctx, key)
	if err == nil && (account == nil || len(account.Tellers.Addresses) == 0 || account.IsTeller(key.Address()) ||
		account.HasLeft(key.Address())) {
		return nil
	}
	// It pays nobody, so it need not record whom the desk listed.
	paysNobody := partition.WriterOptions{ChoosePolicy: func(*ledger.Policy) *ledger.Policy { return nil }}
	if err == nil {
		err = partition.WithScratchWriterOf(ctx, c, key, paysNobody, func(w *partition.Writer) error {
			if err := w.Claim(ctx); err != nil || w.IsFinal() {
				return err
			}
			return saveLists(ctx, w, (*booking.Draft).Relist)
		})
	}
	if err == nil || errors.Is(err, api.ErrUnreconciled) {
		return nil
	}
	if !errors.Is(err, api.ErrInDoubt) {
		err = fmt.Errorf("%w: %w", api.ErrInDoubt, err)
	}
	return fmt.Errorf("%w: %w", ErrOffersMayStand, err)
}
