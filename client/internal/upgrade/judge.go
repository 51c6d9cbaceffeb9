package upgrade

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/money/suspense"
)

// A Return is a note that gives a desk money back, with what its tags say of it.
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

	CouldDeposit bool // its signer's word is good for any amount
}

// Judge decides about a return, as money.Note.Doubt does.
func Judge(b suspense.Books, r Return) money.Outcome {
	desk := r.Returns.Partition
	lastUnknown := suspense.SumIn(b.Get(unknownKey(desk, format.Address{})))
	unknown, named := !lastUnknown.IsZero(), b.Get(unknownKey(desk, r.From)) != nil
	mayBeFirst := r.NoTags && r.Route == (seal.Route{Returns: r.Returns}) && r.Returns.Number > 0 && lastUnknown.Cmp64(r.Returns.Number) >= 0
	if r.Own && !r.Proved && !mayBeFirst || !r.Own && !r.Heir && !unknown {
		return money.Read
	}
	entry := r.entry(suspense.Unrecorded)
	onWord := r.CouldDeposit && r.For == nil // but never to a wallet, which might be that sender's own
	var short uint64
	switch {
	case r.Payout && (r.Proved || coversPayout(b, desk, r.From, r.Asset, r.Amount) || onWord && (named || unknown)):
		takePayout(b, desk, r.From, r.Asset, r.Amount)
		return money.Credited
	case !r.Payout:
		// Whoever is owed money may give it up, so a debt is proof enough. So is money that waits in suspense for want of one.
		short = suspense.Lacking(b, ledger.OwedKey(r.From, r.Asset), r.Amount)
		if short == 0 || suspense.TakeNoDebt(b, r.From, r.Asset, short) {
			suspense.Take(b, mayReturnKey(r.From, r.Asset), suspense.Take(b, ledger.OwedKey(r.From, r.Asset), r.Amount))
			return money.Credited
		}
		entry.Cause = suspense.Uncovered
	}
	room := suspense.RoomOfTrusted
	switch mayReturn := mayReturnKey(r.From, r.Asset); {
	case short > 0 && suspense.Lacking(b, mayReturn, short) == 0:
		suspense.Take(b, mayReturn, short)
		room = suspense.RoomOfPayee
	case named, !r.Payout && b.Get(mayReturnKey(r.From, "")) != nil, unknown && (r.CouldDeposit || r.Bounce):
	case unknown, r.Proved && b.Get(anyUnknownKey) != nil:
		entry.Unvouched, entry.Tagged, room = true, r.Proved, suspense.RoomOfStrangers
	default:
		return money.Read
	}
	if !onWord && !r.Proved {
		entry = suspense.Fit(b, entry, room)
	}
	if entry.Cause == suspense.Uncovered {
		suspense.Unowe(b, entry, r.Asset, r.Amount)
	}
	if onWord {
		return money.Credited
	}
	suspense.Enter(b, entry)
	return money.Suspended
}

func (r *Return) entry(cause suspense.Cause) suspense.Entry {
	e := suspense.Entry{Cause: cause, Party: r.From, Asset: r.Asset, Amount: r.Amount, Count: 1, Desk: r.Returns.Partition, Number: r.Returns.Number, Note: r.Note}
	if r.For != nil {
		e.Wallet = &r.For.Partition
	}
	return e
}

// suspendDropped enters a real return that an earlier release consumed and did not credit.
func suspendDropped(b suspense.Books, e suspense.Entry) {
	if e.Cause == suspense.Uncovered {
		suspense.Take(b, mayReturnKey(e.Party, e.Asset), suspense.Lacking(b, ledger.OwedKey(e.Party, e.Asset), e.Amount))
		suspense.Unowe(b, e, e.Asset, e.Amount)
	}
	suspense.Enter(b, e)
}

// mayHavePaid reports whether any record of an earlier release could explain a return.
func mayHavePaid(b suspense.Books, r Return) bool {
	desk := r.Returns.Partition
	return slices.ContainsFunc([]string{
		earlierPayoutsKey(desk, r.From, r.Asset), mayReturnKey(r.From, r.Asset), mayReturnKey(r.From, ""), unknownKey(desk, r.From), unknownKey(desk, format.Address{}),
	}, func(key string) bool { return b.Get(key) != nil })
}
