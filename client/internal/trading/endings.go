package trading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A desk's deal has ended once its tellers' returns add up. The same rule says so whether those are consumed, or wait.

// booksAfter returns a desk's records of its deals as they will be once it has consumed so many of the waiting notes.
func booksAfter(ctx context.Context, w *partition.Writer, t *trader, most int) (*money.Draft, error) {
	facts := &money.Facts{
		Self: w.Key.Address(), Account: t.account, Treasury: t.treasury,
		Recovered: remote.WasRecovered(w.Key), Now: slip.At(w.Client.Now()),
	}
	books := money.NewDraft(facts, w.Book.Register, nil)
	if most == 0 {
		return books, nil
	}
	before, _ := w.Book.Head()
	for note, err := range w.Client.Inbox(ctx, w.Key) {
		if err != nil {
			return nil, err
		} else if note.Discarded == "" {
			books.Foresee(api.BookingOf(&note).Opened)
		}
		most--
		if most == 0 {
			break
		}
	}
	if after, _ := w.Book.Head(); after.Number != before.Number { // which may have consumed some of them
		return booksAfter(ctx, w, t, 0)
	}
	return books, books.Err()
}

// endingOf returns nil if a deal has not ended. It reads the mailbox only with waiting.
func endingOf(ctx context.Context, w *partition.Writer, t *trader, ref slip.Ref, waiting bool) (*money.Ending, error) {
	key := money.EndingKey(ref)
	if err := w.Reader.LookUp(ctx, layout.RecordPrefix+key); err != nil {
		return nil, err
	}
	record, err := w.Book.Register.Get(key)
	if err == nil && record == nil && waiting {
		var books *money.Draft
		books, err = booksAfter(ctx, w, t, math.MaxInt)
		if err == nil {
			record = books.Get(key)
		}
	}
	if record == nil {
		return nil, err
	}
	ending := new(money.Ending)
	return ending, codec.Decode(record, ending)
}

// awaitEnding waits until the tellers have accounted for all of a deal's money. Unless the desk follows its mailbox,
// it receives, so that the caller can spend that. A desk that may not consume the answers reads them where they wait.
func awaitEnding(ctx context.Context, w *partition.Writer, t *trader, ref slip.Ref) (*money.Ending, error) {
	silent := fmt.Errorf("%w: %w", link.ErrTimeout, api.ErrTellerSilent)
	ctx, cancel := context.WithTimeoutCause(ctx, w.Client.Pool.Timeout, silent)
	defer cancel()
	ending, err := endingOf(ctx, w, t, ref, false)
	if ending == nil && err == nil && !w.IsFollowing() {
		err = w.Claim(ctx) // which tells whether it may consume
	}
	for ending == nil && err == nil {
		_, advanced := w.Book.Head()
		consumes := w.ConsumesReturns()
		if consumes && !w.IsFollowing() {
			err = w.Receive(ctx)
		}
		if err == nil {
			ending, err = endingOf(ctx, w, t, ref, !consumes)
		}
		if ending == nil {
			select {
			case <-advanced:
			case <-time.After(partition.ErrandEvery):
			}
			err = cmp.Or(context.Cause(ctx), err, w.Err())
		}
	}
	return ending, err
}

var errAskTheHeir = errors.New("this desk has left, so look for the trade in its heir's statement")

func verdictOnTake(w *partition.Writer, sent api.Result, ending *money.Ending, cause error) api.Result {
	record, err := w.Book.Register.Get(money.ReconciledKey)
	return tracing.VerdictOnTake(sent, ending, cmp.Or(err, cause), money.ReconciledIn(record).Mark)
}

// awaitTake completes the result of a take that has committed.
func awaitTake(ctx context.Context, w *partition.Writer, t *trader, traded *Traded) {
	ending, err := awaitEnding(ctx, w, t, traded.Ref)
	if partition.IsDenied(err) {
		if left, _ := w.Client.HasLeft(ctx, w.Key.Address()); left { // without an answer, the denial is all that is known
			ending, err = tracing.RecordedEnding(ctx, w.Client, w.Key, traded.Ref, traded.Number)
			err = cmp.Or(err, errAskTheHeir)
		}
	}
	traded.Result = verdictOnTake(w, traded.Result, ending, err)
	if traded.Outcome == api.Saved {
		traded.Paid, traded.Got = ending.Paid, ending.Amount
	}
}

// Lookup is the writer's, except that a take has its teller's verdict. To the chain, that is saved once it is sent.
func Lookup(w *partition.Writer, id string) (partition.Settlement, error) {
	s, err := w.Lookup(id)
	if err != nil || s.Outcome != api.Saved || s.Number == 0 || len(s.NoteIDs) > 1 {
		return s, err
	}
	ctx := w.Client.Pool.Life()
	var ending *money.Ending
	switch isTake, err := paysTake(ctx, w, id, s.Number); {
	case err != nil:
		return partition.Settlement{Result: api.DoubtError(s.NoteID, err)}, nil
	case !isTake:
		return s, nil
	}
	t, err := traderIn(ctx, w, format.Hash{}, "")
	if err == nil {
		ending, err = endingOf(ctx, w, &t, s.Ref, !w.IsFollowing() || !w.ConsumesReturns())
	}
	if verdict := verdictOnTake(w, s.Result, ending, err); verdict.Outcome != api.Saved {
		verdict.Number = 0 // no failure names a transition
		return partition.Settlement{Result: verdict}, nil
	}
	return s, nil
}

// paysTake reports whether a transition made a take under an id. It reads the chain only if the folder cannot tell.
func paysTake(ctx context.Context, w *partition.Writer, id string, number uint64) (bool, error) {
	if head, _ := w.Book.Head(); head.Number > 0 && head.Account == (format.Hash{}) {
		return false, nil
	}
	if e, err := w.Book.EventAfter(number - 1); err == nil && e.Number == number {
		if i := slices.IndexFunc(e.Paid, func(out api.Outgoing) bool { return out.ID == id }); i >= 0 {
			return e.Paid[i].Kind == api.KindTake, nil
		}
	}
	kind, err := tracing.KindPaidIn(ctx, w.Client, w.Key, id, number)
	return kind == api.KindTake, err
}

// expiryOf returns when a desk's offer was first to expire, if its records still tell.
func expiryOf(ctx context.Context, w *partition.Writer, t *trader, ref slip.Ref) (until slip.Time, known bool) {
	if own, found := ownOffer(w, ref); found {
		return own.Until, true
	}
	ending, _ := endingOf(ctx, w, t, ref, false) // the offer is saved in any case
	if ending == nil {
		return 0, false
	}
	return ending.Until, ending.Until > 0
}
