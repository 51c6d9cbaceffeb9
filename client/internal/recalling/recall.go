package recalling

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/reconciling"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Only the payee's home knows whether a credit is unclaimed, and only it can undo one. So a recall asks it before and after.

// Why a recall is refused.
var (
	ErrClaimed error = slip.Claimed // the payee has used its key, or is a desk or a bank
	ErrTooSoon error = slip.TooSoon
)

// A finalPayment refuses a recall about which no teller need be asked.
type finalPayment string

const errNoTeller = finalPayment("the payment is final: no teller keeps its money")

func (e finalPayment) Error() string { return string(e) }

// Unwrap gives the reason for which any final payment is refused.
func (finalPayment) Unwrap() error { return ErrClaimed }

// Recall takes back what the key paid under id, if its payee has never used its key and the treasury's period for that has passed.
// Saved means that the payee's teller has sent the money back, now or earlier. A desk has it once it has received that, and for one that has left, its heir.
// Refused means that this call moved nothing, and closes no id. Of a batch it takes back what it can, and is Saved if that is anything.
func Recall(ctx context.Context, w *partition.Writer, id string) (api.Result, error) {
	legs, err := tracing.LegsOf(ctx, w.Client, w.Key, id)
	if err == nil && legs[0].Ref == (slip.Ref{}) && !legs[0].Direct() {
		return api.Pair(api.RefusalError(format.NoteID{}, errEarlierPayment))
	}
	if errors.Is(err, api.ErrUnknownKey) {
		var sent api.Sent
		sent, err = reconciling.UnlessUnreconciled(ctx, w.Opener, w.Key, id, sent, err)
		if err == nil {
			return api.Pair(sent.Result)
		}
	}
	if errors.Is(err, api.ErrUnknownKey) || errors.Is(err, api.ErrInvalid) {
		return api.Pair(api.RefusalError(format.NoteID{}, err))
	} else if err != nil {
		return api.Pair(api.DoubtError(format.NoteID{}, err))
	}
	var refusal slip.Reason
	result := api.Result{NoteID: legs[0].NoteID, Ref: legs[0].Ref}
	for i := range legs {
		switch reason, err := recallLeg(ctx, w, &legs[i]); {
		case errors.Is(err, errNoTeller):
			return api.Pair(api.RefusalError(result.NoteID, err))
		case err != nil:
			return api.Pair(api.DoubtError(result.NoteID, err))
		case tracing.IsUndone(reason):
			result.Outcome = api.Saved
		default:
			refusal = cmp.Or(refusal, reason)
		}
	}
	if result.Outcome != api.Saved {
		result = api.RefusalError(result.NoteID, refusal)
	}
	return api.Pair(result)
}

// recallLeg returns what the payee's home says of a payment in the end.
func recallLeg(ctx context.Context, w *partition.Writer, leg *api.Leg) (slip.Reason, error) {
	c := w.Client
	tellers, err := tracing.TellersFor(ctx, c, w.Key, leg)
	if err != nil {
		return slip.None, err
	} else if len(tellers) == 0 {
		return slip.None, errNoTeller
	}
	reason, err := tracing.Question(ctx, c, w.Key, tellers, leg)
	if err != nil || reason != slip.Unclaimed {
		return reason, err
	}
	denial, err := watchDenials(ctx, w, leg)
	if err != nil {
		return reason, err
	}
	if err := sendRecall(ctx, w, tellers, leg); err != nil {
		return reason, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Pool.Timeout, fmt.Errorf("%w: %w", link.ErrTimeout, api.ErrTellerSilent))
	defer cancel()
	for wait := partition.ErrandEvery; err == nil && reason == slip.Unclaimed; wait *= 2 { // each answer is a note in the mailbox
		pause.For(ctx, wait)
		reason, err = tracing.Question(ctx, c, w.Key, tellers, leg)
		if err == nil && reason == slip.Unclaimed {
			reason, err = denial(ctx)
		}
	}
	if tracing.IsUndone(reason) { // a caller who looks next should find the money, but it is on its way in any case
		ctx, cancel := context.WithTimeout(ctx, wallets.InquiryPatience)
		defer cancel()
		_ = pause.Until(ctx, partition.ErrandEvery, func() (bool, error) { return isBack(ctx, w, leg.Ref) })
	}
	return reason, err
}

// watchDenials returns a function that gives the reason of a denial which has reached a wallet since, or else Unclaimed.
// Its own home may deny a recall that the payee's would grant, and no question shows that. If that home heeds the key
// no more, it is an error. Such a word lasts, so one from before the recall counts too.
func watchDenials(ctx context.Context, w *partition.Writer, leg *api.Leg) (func(context.Context) (slip.Reason, error), error) {
	seen, opener, whole := map[format.NoteID]bool{}, api.LazyOpener(w.Client.Net, w.Key), api.TrailOf(leg).Treasury != format.Hash{}
	look := func(ctx context.Context) (slip.Reason, error) {
		reason, unheeded := slip.Unclaimed, error(nil)
		if !whole { // so an earlier recall's denial could pass for this one's
			return reason, nil
		}
		last, err := wallets.Skim(ctx, w.Client, w.Key, wallets.SkimBytes, func(page *wire.Page) {
			for _, note := range api.OpenAll(opener, wallets.NotesOf(page, func(n *format.Note) bool { return n.Stamp != nil && !seen[n.ID] })) {
				seen[note.ID] = true
				if a := note.Advice; a != nil && a.Event == slip.NotRecalled && a.Ref == leg.Ref {
					reason = a.Reason
				} else if note.Ref == leg.Ref && isUnheeded(w, leg, &note) {
					unheeded = note.Reason
				}
			}
		})
		whole = err == nil && !last.More
		return reason, cmp.Or(unheeded, err)
	}
	_, err := look(ctx)
	return look, err
}

// isUnheeded reports a note in which the wallet's home says that this key does not act for it. Every try of a recall
// has one Ref, as an order's has.
func isUnheeded(w *partition.Writer, leg *api.Leg, note *api.Incoming) bool {
	home := w.Client.HomeOf(api.TrailOf(leg).Treasury, w.Key.Wallet())
	return note.From == home && wallets.IsNotHeeded(note, api.KindOrder)
}

func sendRecall(ctx context.Context, w *partition.Writer, tellers []format.Address, leg *api.Leg) error {
	self, sent := w.Key.Wallet(), make(chan error, 1)
	teller := slip.WalletOf(self).Home(tellers)
	if api.TrailOf(leg).Treasury == (format.Hash{}) {
		if left, err := w.Client.HasLeft(ctx, self); err != nil {
			return err
		} else if !left {
			return w.RecallAsDesk(ctx, leg.To, leg.Ref)
		}
		teller = slip.WalletOf(leg.To).Home(tellers)
	}
	abort := wallets.PostRequest(w.Client, &wallets.Request{
		Key: w.Key, Teller: teller, Kind: api.KindRecall, Ref: leg.Ref,
		Slip: func() slip.Slip { return &slip.Recall{Payer: self, Payee: leg.To, Ref: leg.Ref} },
	}, func(_ format.NoteID, v pool.Verdict) { sent <- v.Err })
	defer context.AfterFunc(ctx, func() { abort(context.Cause(ctx)) })()
	return <-sent
}

// isBack reports whether a payment's return has reached the key: its books if it is a desk that follows, and otherwise its mailbox.
func isBack(ctx context.Context, w *partition.Writer, ref slip.Ref) (back bool, _ error) {
	if w.IsFollowing() && !w.MayOrder() {
		record, err := w.Book.Register.Get(ledger.CameBackKey(ref))
		return record != nil, err
	}
	opener := api.LazyOpener(w.Client.Net, w.Key)
	last, err := wallets.Skim(ctx, w.Client, w.Key, wallets.SkimBytes, func(page *wire.Page) {
		for _, note := range api.OpenAll(opener, wallets.NotesOf(page, func(n *format.Note) bool { return n.Stamp != nil })) {
			back = back || note.Ref == ref && note.Returns != nil
		}
	})
	return back || err == nil && last.More, err
}

// errEarlierPayment refuses the recall of a payment that a release before tellers made, even if a desk passed it on after the upgrade.
// It was final when it was made, and no teller can see that its payee used its key under such a release.
const errEarlierPayment = finalPayment("an earlier release made this payment, so it is final")
