package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// learnEarlyPolicy has a wallet with no policy take on the early one, if there is any. It runs outside the loop.
func (w *Writer) learnEarlyPolicy(ctx context.Context) error {
	lacks := w.options.Accept == nil && !w.options.Opaque && w.Account() == nil
	if lacks {
		w.InLoop(func() { lacks = w.duties.policy == nil })
	}
	if !lacks {
		return nil
	}
	early, err := w.Client.EarlyPolicy(ctx, w.Key)
	if early != nil {
		w.InLoop(func() {
			w.duties.early = early
			w.reviewDuties()
		})
	}
	return err
}

// fromStranger reports a note whose fate a policy could change. Most wallets never get one, and so never ask for theirs.
func (w *Writer) fromStranger(note api.Incoming) bool {
	return !api.ByDesk(&note) || !slices.Contains(w.Client.Net.Trusted, note.Stamp.Account)
}

// Policy returns the policy in the chain, or nil if none was ever stated.
// It is as new as the last Claim or Prepare.
func (w *Writer) Policy() (*ledger.Policy, error) { return w.readPolicy(w.Book.Register.Get) }

func (w *Writer) readPolicy(get func(key string) ([]byte, error)) (*ledger.Policy, error) {
	value, err := get(ledger.PolicyKey)
	if err != nil || value == nil {
		return nil, err
	}
	policy := new(ledger.Policy)
	if err := codec.Decode(value, policy); err != nil {
		return policy, err
	}
	value, err = get(ledger.RemovedKey(w.Key))
	if err != nil || value == nil {
		return policy, err
	}
	policy.Removed = new(ledger.Removed)
	return policy, codec.Decode(value, policy.Removed)
}

func changesPolicy(wanted, recorded *ledger.Policy) bool {
	return recorded == nil || !wanted.Equal(recorded) || !recorded.Removed.With(wanted.Removed, wanted).Equal(recorded.Removed)
}

func (o *WriterOptions) checkPolicy() error {
	stated := o.Credit != nil || o.ChoosePolicy != nil
	if stated && (o.Accept != nil || o.Opaque) || o.Credit != nil && o.ChoosePolicy != nil {
		return errors.New("WriterOptions.Credit and ChoosePolicy exclude each other, Accept and Opaque")
	}
	return api.CheckLimits(o.Credit)
}

// choosePolicy settles, at the first claim, which policy this writer states.
func (w *Writer) choosePolicy(recorded *ledger.Policy) {
	if w.duties.chosen || !w.Core.Writable() {
		return
	}
	wanted := w.options.Credit
	if w.options.ChoosePolicy != nil {
		wanted = w.options.ChoosePolicy(recorded)
	}
	if err := api.CheckLimits(wanted); err != nil {
		w.Core.Stop(api.Invalid(err))
	}
	w.duties.chosen, w.duties.wanted = true, api.SortedPolicy(wanted)
}

// ErrNoPolicy stops a writer that was asked to consume, and does not know whom to credit. It is also ErrInvalid.
var ErrNoPolicy = errors.New("nothing says whose notes this key credits, so none was consumed")

var (
	errDeskHasNoPolicy   = api.Invalid(fmt.Errorf("%w: set WriterOptions.Credit, or Accept", ErrNoPolicy))
	errWalletHasNoPolicy = api.Invalid(fmt.Errorf("%w: name the treasury under trusted_accounts in the network file, or set WriterOptions.Credit", ErrNoPolicy))
)

// mayReceive stops a writer that has no rule for what to credit. Either guess would be
// for good: strangers mint value, or deposits, which cannot go back, are spent and not credited.
// An opaque note has no amount unless Accept gives it one.
func (w *Writer) mayReceive() bool {
	switch {
	case w.duties.policy != nil || w.options.Accept != nil || w.options.Opaque || w.Leaving.stated != nil || w.IsTeller():
	case w.Account() != nil:
		w.Core.Stop(errDeskHasNoPolicy)
	case len(w.Client.Net.Trusted) > 0:
	case !w.confirmed(): // a later transition may state one
		return false
	default:
		w.Core.Stop(errWalletHasNoPolicy)
	}
	return w.Err() == nil
}

// ConsumesReturns reports whether a desk that has claimed its chain may consume what its tellers send it.
func (w *Writer) ConsumesReturns() (may bool) {
	w.InLoop(func() { may = w.Leaving.stated == nil && (w.duties.policy != nil || w.options.Accept != nil) })
	return may
}

// decide lets the application judge a deposit, a payment or a message to this key. Any other note is not its to turn down.
func (w *Writer) decide(note *api.Incoming) {
	self := w.Key.Address()
	plain := note.Kind == api.KindPlain && note.Returns == nil && !note.Debts && (note.PassTo == nil || *note.PassTo == self)
	pays := note.Kind == api.KindTransfer || note.Kind == api.KindDeposit
	if !plain && (!pays || note.Payee != self) || note.Stamp.IsBounce() || w.IsTeller() {
		return
	}
	judged := *note
	api.BookingOf(&judged).Listed = isDeposit(note, w.Account())
	if !w.options.Accept(&judged) {
		judged.Discarded = cmp.Or(judged.Discarded, slip.TurnedDown.String())
	} else if err := ledger.CheckAsset(judged.Asset, judged.Amount); err != nil {
		judged.Discarded = err.Error()
	}
	note.Memo, note.Discarded, api.BookingOf(note).Listed = judged.Memo, judged.Discarded, api.BookingOf(&judged).Listed
	switch {
	case w.options.Opaque:
		if note.Discarded == "" {
			note.From, note.Asset, note.Amount = judged.From, judged.Asset, judged.Amount
		}
	case note.Discarded != "":
		api.BookingOf(note).Opened.Refusal = slip.Why{Reason: slip.TurnedDown, Words: booking.ClipReason(note.Discarded)}
	case note.Direct(): // which debited nobody, so the application may say what it is worth
		note.Asset, note.Amount = judged.Asset, judged.Amount
		api.BookingOf(note).Opened.Plain.Asset, api.BookingOf(note).Opened.Plain.Amount, api.BookingOf(note).Opened.Accepted = note.Asset, note.Amount, true
	default:
		api.BookingOf(note).Opened.Accepted = true
	}
}

func isListed(policy *ledger.Policy, sender format.Address) bool {
	_, found := slices.BinarySearchFunc(policy.Senders, sender, format.Address.Compare)
	return found
}

// withRemovals adds to a recorded policy the senders whose removal the chain does not record yet.
func withRemovals(recorded *ledger.Policy, removed *ledger.Removed) *ledger.Policy {
	if recorded == nil || removed.IsEmpty() {
		return recorded
	}
	completed := *recorded
	completed.Removed = recorded.Removed.With(removed, recorded)
	return &completed
}
