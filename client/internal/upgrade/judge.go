package upgrade

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// A Return is a note that gives a desk money back, and that its tags, debts and sums do not prove.
type Return struct {
	Note   format.NoteID
	From   format.Address // who was paid
	Asset  string
	Amount uint64
	seal.Route

	Own    bool // it names a payment of this desk's
	Proved bool // and a tag shows that payment, which has not come back
	NoTags bool // or that transition has none
	Heir   bool // it names a payment of a desk whose books this one has
	Bounce bool // the operators brought it back

	Colleague    bool // a desk of this account sent it
	CouldDeposit bool // its signer's word is good for any amount
}

// A Verdict is what becomes of a Return.
type Verdict int

// The verdicts. For the last two, the books have changed.
const (
	Forged    Verdict = iota // no earlier release explains it
	Covered                  // it is to be credited, or passed back to its wallet
	Suspended                // a person must decide
)

// Judge decides about a return.
func Judge(b Books, r Return) Verdict {
	desk := r.Returns.Partition
	lastUnknown := sumIn(b.Get(unknownKey(desk, format.Address{})))
	unknown, named := !lastUnknown.IsZero(), b.Get(unknownKey(desk, r.From)) != nil
	mayBeFirst := r.NoTags && r.Route == (seal.Route{Returns: r.Returns}) && r.Returns.Number > 0 && lastUnknown.Cmp64(r.Returns.Number) >= 0
	if r.Own && !r.Proved && !mayBeFirst || !r.Own && (r.Colleague || !r.Heir && !unknown) {
		return Forged
	}
	entry := r.entry(Unrecorded)
	onWord := r.CouldDeposit && r.For == nil // but never to a wallet, which might be that sender's own
	var short uint64
	switch {
	case r.Payout && onWord:
		TakePayout(b, desk, r.From, r.Asset, r.Amount)
		return Covered
	case !r.Payout && !r.Colleague:
		// Whoever is owed money may give it up, so a debt is proof enough. So is money that waits in suspense for want of one.
		short = lacking(b, ledger.OwedKey(r.From, r.Asset), r.Amount)
		if short == 0 || takeNoDebt(b, r.From, r.Asset, short) {
			take(b, mayReturnKey(r.From, r.Asset), take(b, ledger.OwedKey(r.From, r.Asset), r.Amount))
			return Covered
		}
		entry.Cause = Uncovered
	}
	room := roomOfTrusted
	switch mayReturn := mayReturnKey(r.From, r.Asset); {
	case short > 0 && lacking(b, mayReturn, short) == 0:
		take(b, mayReturn, short)
		room = roomOfPayee
	case named, !r.Payout && b.Get(mayReturnKey(r.From, "")) != nil, unknown && (r.CouldDeposit || r.Bounce):
	case unknown, r.Proved && b.Get(anyUnknownKey) != nil:
		entry.Unvouched, entry.Tagged, room = true, r.Proved, roomOfStrangers
	default:
		return Forged
	}
	if !onWord && !r.Proved {
		entry = fit(b, entry, room)
	}
	if entry.Cause == Uncovered {
		unowe(b, entry, r.Asset, r.Amount)
	}
	if onWord {
		return Covered
	}
	enter(b, entry)
	return Suspended
}

func (r *Return) entry(cause Cause) Entry {
	e := Entry{Cause: cause, Party: r.From, Asset: r.Asset, Amount: r.Amount, Count: 1, Desk: r.Returns.Partition, Number: r.Returns.Number, Note: r.Note}
	if r.For != nil {
		e.Wallet = &r.For.Partition
	}
	return e
}

// suspendDropped enters a real return that an earlier release consumed and did not credit.
func suspendDropped(b Books, e Entry) {
	if e.Cause == Uncovered {
		take(b, mayReturnKey(e.Party, e.Asset), lacking(b, ledger.OwedKey(e.Party, e.Asset), e.Amount))
		unowe(b, e, e.Asset, e.Amount)
	}
	enter(b, e)
}

// SuspendUncredited enters a return that was Covered, and that the balances cannot hold.
func SuspendUncredited(b Books, r Return) { enter(b, fit(b, r.entry(NoRoom), roomOfTrusted)) }

// MayHavePaid reports whether any record says that a desk which has left may have paid a payee an asset.
func MayHavePaid(get func(key string) []byte, desk, payee format.Address, asset string) bool {
	return slices.ContainsFunc([]string{
		ledger.OwedKey(payee, asset), ledger.PaidOutKey(desk, payee, asset), earlierPayoutsKey(desk, payee, asset),
		mayReturnKey(payee, asset), mayReturnKey(payee, ""), unknownKey(desk, payee), unknownKey(desk, format.Address{}),
	}, func(key string) bool { return get(key) != nil })
}

// SuspendUnread enters a bounce that cannot be opened. The operators vouch that the desk paid it, so it needs no limit.
func SuspendUnread(b Books, payee format.Address, paid seal.Origin) {
	enter(b, Entry{Cause: Unreadable, Party: payee, Count: 1, Desk: paid.Partition, Number: paid.Number, Note: paid.Note})
}
