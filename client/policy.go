package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Policy says whose notes a partition credits. Under any policy, a desk credits
// what its account's desks and tellers pay and what its banks deposit, and a wallet credits
// what the members of the network's Trusted accounts pay. The zero Policy adds nobody.
type Policy = ledger.Policy

// Removed is what has been taken out of a Policy. The chain records that by itself, and a program may add to it. It changes no rule.
type Removed = ledger.Removed

// Policy returns the policy in the chain, or nil if none was ever stated.
// It is as new as the last Claim or Prepare.
func (w *Writer) Policy() (*Policy, error) { return w.readPolicy(w.book.register.Get) }

func (w *Writer) readPolicy(get func(key string) ([]byte, error)) (*Policy, error) {
	value, err := get(ledger.PolicyKey)
	if err != nil || value == nil {
		return nil, err
	}
	policy := new(Policy)
	if err := codec.Decode(value, policy); err != nil {
		return policy, err
	}
	value, err = get(ledger.RemovedKey(w.key))
	if err != nil || value == nil {
		return policy, err
	}
	policy.Removed = new(Removed)
	return policy, codec.Decode(value, policy.Removed)
}

func changesPolicy(wanted, recorded *Policy) bool {
	return recorded == nil || !wanted.Equal(recorded) || !recorded.Removed.With(wanted.Removed, wanted).Equal(recorded.Removed)
}

// setPolicy also records whom that removes, so that no old copy of a setting lists them again.
func (d *draft) setPolicy(p *Policy, unrecorded *Removed) {
	var before Policy
	var removed Removed
	d.load(ledger.PolicyKey, &before)
	d.load(ledger.RemovedKey(d.key), &removed)
	d.Set(ledger.PolicyKey, codec.Encode(p))
	if after := unrecorded.With(&removed, p).With(p.Removed, p).After(&before, p); !after.Equal(&removed) {
		d.Set(ledger.RemovedKey(d.key), codec.Encode(after))
	}
}

// sortedPolicy returns the one form in which a policy is recorded.
func sortedPolicy(p *Policy) *Policy {
	if p == nil {
		return nil
	}
	senders := slices.SortedFunc(slices.Values(p.Senders), Address.Compare)
	return &Policy{Anyone: p.Anyone, Senders: slices.Compact(senders), Label: p.Label, Removed: p.Removed}
}

func (o *WriterOptions) checkPolicy() error {
	stated := o.Credit != nil || o.ChoosePolicy != nil
	if stated && (o.Accept != nil || o.Opaque) || o.Credit != nil && o.ChoosePolicy != nil {
		return errors.New("WriterOptions.Credit and ChoosePolicy exclude each other, Accept and Opaque")
	}
	return checkLimits(o.Credit)
}

func checkLimits(p *Policy) error {
	if p != nil && (len(p.Senders) > ledger.MaxSenders || len(p.Label) > ledger.MaxLabel) {
		return fmt.Errorf("a policy has at most %d senders, and a label of at most %d bytes", ledger.MaxSenders, ledger.MaxLabel)
	}
	if p != nil && p.Removed != nil && len(p.Removed.Senders) > ledger.MaxRemoved {
		return fmt.Errorf("a policy remembers at most %d removed senders", ledger.MaxRemoved)
	}
	return nil
}

// choosePolicy settles, at the first claim, which policy this writer states.
func (w *Writer) choosePolicy(recorded *Policy) {
	if w.duties.chosen || !w.core.Writable() {
		return
	}
	wanted := w.options.Credit
	if w.options.ChoosePolicy != nil {
		wanted = w.options.ChoosePolicy(recorded)
	}
	if err := checkLimits(wanted); err != nil {
		w.core.Stop(invalid(err))
	}
	w.duties.chosen, w.duties.wanted = true, sortedPolicy(wanted)
}

// AcceptFrom returns a WriterOptions.Accept that credits messages, the notes of these senders and of the desk's banks,
// what the desks and tellers of the account with this id paid, and a wallet's payment of an earlier
// release out of what this desk owes it. The zero id is no account. Prefer WriterOptions.Credit, which a standby inherits.
func AcceptFrom(account Hash, senders ...Address) func(*Incoming) bool {
	trusted := make(map[Address]bool, len(senders))
	for _, sender := range senders {
		trusted[sender] = true
	}
	return func(note *Incoming) bool {
		colleague := account != (Hash{}) && !note.Direct() && note.Stamp.Account == account
		note.listed = note.listed || trusted[note.From]
		return note.Amount == 0 || note.listed || colleague || note.PassTo != nil
	}
}

// AcceptAll is a WriterOptions.Accept that lets anyone with a token add any amount to the balance.
func AcceptAll(*Incoming) bool { return true }

// ErrNoPolicy stops a writer that was asked to consume, and does not know whom to credit. It is also ErrInvalid.
var ErrNoPolicy = errors.New("nothing says whose notes this key credits, so none was consumed")

var (
	errDeskHasNoPolicy   = invalid(fmt.Errorf("%w: set WriterOptions.Credit, or Accept", ErrNoPolicy))
	errWalletHasNoPolicy = invalid(fmt.Errorf("%w: name the treasury under trusted_accounts in the network file, or set WriterOptions.Credit", ErrNoPolicy))
)

// mayReceive stops a writer that has no rule for what to credit. Either guess would be
// for good: strangers mint value, or deposits, which cannot go back, are spent and not credited.
// An opaque note has no amount unless Accept gives it one.
func (w *Writer) mayReceive() bool {
	switch {
	case w.duties.policy != nil || w.options.Accept != nil || w.options.Opaque || w.leaving.stated != nil || w.isTeller():
	case w.account.Load() != nil:
		w.core.Stop(errDeskHasNoPolicy)
	case len(w.client.net.Trusted) > 0:
	case !w.confirmed(): // a later transition may state one
		return false
	default:
		w.core.Stop(errWalletHasNoPolicy)
	}
	return w.Err() == nil
}

// decide lets the application judge a deposit, a payment or a message to this key. Any other note is not its to turn down.
func (w *Writer) decide(note *Incoming) {
	self := w.key.Address()
	plain := note.Kind == KindPlain && note.Returns == nil && !note.Debts && (note.PassTo == nil || *note.PassTo == self)
	if !plain && (note.Kind != KindTransfer || note.Payee != self) || note.Stamp.IsBounce() || w.isTeller() {
		return
	}
	judged := *note
	judged.listed = note.isDeposit(w.account.Load())
	if !w.options.Accept(&judged) {
		judged.Discarded = cmp.Or(judged.Discarded, slip.TurnedDown.String())
	} else if err := ledger.CheckAsset(judged.Asset, judged.Amount); err != nil {
		judged.Discarded = err.Error()
	}
	note.Memo, note.Discarded, note.listed = judged.Memo, judged.Discarded, judged.listed
	switch {
	case w.options.Opaque:
		if note.Discarded == "" {
			note.From, note.Asset, note.Amount = judged.From, judged.Asset, judged.Amount
		}
	case note.Discarded != "":
		note.opened.Refusal = slip.Why{Reason: slip.TurnedDown, Words: clipReason(note.Discarded)}
	case note.Direct(): // which debited nobody, so the application may say what it is worth
		note.Asset, note.Amount = judged.Asset, judged.Amount
		note.opened.Plain.Asset, note.opened.Plain.Amount, note.opened.Accepted = note.Asset, note.Amount, true
	default:
		note.opened.Accepted = true
	}
}

func isListed(policy *Policy, sender Address) bool {
	_, found := slices.BinarySearchFunc(policy.Senders, sender, Address.Compare)
	return found
}
