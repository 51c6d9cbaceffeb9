package money

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// Notes never expire, so outputs that were made before there were tellers go on arriving. Each is read as
// the slip that says the same. One thing differs: a desk recorded a debt for each payment to a key that was
// not a member or a bank. That debt is the money, and is swept. So the payment itself is never credited.

func (d *Draft) bookEarlier(note *Note) Verdict {
	plain, route := note.Plain, &note.Plain.Route
	switch {
	case route.Debts:
		return d.inheritEarlier(note)
	case plain.Amount == 0, route.Declines():
		return Verdict{}
	case route.PassTo != nil && (route.Returns != nil || note.Bounce != nil):
		return because(Read, slip.AtHome) // the desk did not lower its debt, or has raised it again
	case route.PassTo != nil:
		return d.passOn(note)
	case note.Bounce != nil:
		return d.bouncedEarlier(note)
	case route.Returns != nil:
		r := earlierReturn(note, route.Returns.Partition, note.From, route.Returns.Note)
		r.Treasury, r.Reason = d.facts.Treasury, slip.TurnedDown
		return d.returnedEarlier(note, r)
	case d.madeADebt(note.Stamp, d.facts.Treasury, d.facts.Self, route.Payout):
		return because(Read, slip.AtHome)
	}
	return d.transfer(note, &slip.Transfer{Payment: earlierReturn(note, note.From, d.facts.Self, note.ID).Payment})
}

// madeADebt reports whether an earlier payment with this stamp made a debt that stands, given its payee and that one's treasury.
func (d *Draft) madeADebt(stamp *format.Stamp, treasury format.Hash, payee format.Address, payout bool) bool {
	return stamp.Account != format.Hash{} && !payout && (stamp.Account != treasury || !d.isElder(payee))
}

// earlierReturn describes the earlier payment that a note is, or is about. If it was passed on, its payer is the wallet.
func earlierReturn(note *Note, by, payee format.Address, id format.NoteID) *slip.Return {
	r := &slip.Return{By: by, Payment: slip.Payment{Payer: by, Payee: payee, Ref: slip.Ref(id[:]), Asset: note.Plain.Asset, Amount: note.Plain.Amount}}
	if wallets := note.Plain.Route.For; wallets != nil {
		r.Payer, r.Ref = wallets.Partition, slip.Ref(wallets.Note[:])
	}
	return r
}

// passOn pays a wallet's earlier payment out of what this desk still owes it. After the sweep that money is at the home.
func (d *Draft) passOn(note *Note) Verdict {
	t := &slip.Transfer{Payment: earlierReturn(note, note.From, *note.Plain.Route.PassTo, note.ID).Payment, Memo: note.Plain.Memo}
	why, outcome := slip.Why{}, Paid
	why.Reason = d.try(func() slip.Reason {
		switch {
		case d.facts.Account == nil || d.facts.Account.EverBank(note.From) || !d.take(debtKey(slip.WalletOf(note.From), t.Asset), amountOf(&t.Payment)):
			return slip.NotOwed
		case t.Payee != d.facts.Self:
			return cmp.Or(unusable(t.Payee), d.forward(t, true))
		case note.Refusal.Reason != slip.None:
			why.Words = note.Refusal.Words
			return note.Refusal.Reason
		case !d.credit(t.Asset, amountOf(&t.Payment), ledger.MaxAssets):
			return slip.ManyAssets
		}
		outcome = Credited
		return slip.None
	})
	if why.Reason != slip.None {
		return d.decline(note, why)
	}
	return Verdict{Outcome: outcome}
}

// returnedEarlier books the return of an earlier payment. If that made a debt, only a debt that is still here covers it.
// A later return moves nothing, or the money would be both here and at the home.
func (d *Draft) returnedEarlier(note *Note, r *slip.Return) Verdict {
	payee, sum := slip.WalletOf(r.Payee), amountOf(&r.Payment)
	switch {
	case d.facts.Account == nil && note.Tagged:
		return d.undoPayment(r)
	case !d.facts.inRoster(r.By):
		return because(Read, slip.NeverPaid)
	case !d.madeADebt(&format.Stamp{Account: r.Treasury}, note.Stamp.Account, r.Payee, note.Plain.Route.Payout):
		return d.returned(note, r)
	case d.take(debtKey(payee, r.Asset), sum), d.take(bankDebtKey(payee, r.Asset), sum):
		if d.facts.Account.EverBank(r.Payee) {
			return d.undoPayout(note, r)
		}
		return d.undoPayment(r)
	}
	d.awaitEstate(r.By)
	return because(Read, slip.AtHome)
}

// bouncedEarlier books an earlier payment, or an earlier return, that a closed desk did not consume.
func (d *Draft) bouncedEarlier(note *Note) Verdict {
	paid, returns := &note.Bounce.Paid, note.Plain.Route.Returns
	switch {
	case paid.Account != d.facts.Treasury:
		return because(Read, slip.NeverPaid)
	case returns == nil:
		r := earlierReturn(note, paid.Partition, note.From, note.ID)
		r.Treasury, r.Reason = paid.Account, slip.PayeeLeft
		return d.returnedEarlier(note, r)
	case returns.Partition != note.From: // it had been sent on to an heir, so the stamp does not tell whose money it is
		return because(Read, slip.NoHeir)
	case d.madeADebt(note.Stamp, paid.Account, paid.Partition, note.Plain.Route.Payout):
		return because(Read, slip.AtHome)
	}
	r := earlierReturn(note, note.From, paid.Partition, returns.Note)
	r.Treasury, r.Reason = note.Stamp.Account, slip.TurnedDown
	return d.sendToHeir(note, r)
}

// inheritEarlier books an earlier hand-over. Its entries of the suspense list are the conversion's to enter.
func (d *Draft) inheritEarlier(note *Note) Verdict {
	var earlier ledger.Estate
	if codec.Decode(note.Plain.Memo, &earlier) != nil {
		return because(Read, slip.Unreadable)
	}
	stamp := note.Stamp
	if note.Bounce != nil {
		stamp = &note.Bounce.Paid
	}
	verdict := d.inherit(stamp, &slip.Estate{Keys: earlier.Keys})
	for _, debt := range slices.Concat(earlier.Debts, earlier.PaidOut) {
		if verdict.Outcome == Credited {
			d.add(debt.Key, amount(debt.Sum))
		}
	}
	return verdict
}
