package money

import (
	"cmp"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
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
	case route.Declines(), plain.Amount == 0 && note.Bounce != nil:
		return Verdict{}
	case plain.Amount == 0:
		return d.message(note.Stamp, plain.Asset, plain.Memo)
	case route.PassTo != nil && (route.Returns != nil || note.Bounce != nil):
		return because(Read, slip.AtHome) // the desk did not lower its debt, or has raised it again
	case route.PassTo != nil:
		return d.passOn(note)
	case note.Bounce != nil:
		return d.bouncedEarlier(note)
	case route.Returns != nil:
		r := earlierReturn(note, route.Returns.Partition, ReturnerOf(plain, note.From), route.Returns.Note)
		r.Treasury, r.Reason = d.facts.Treasury, slip.TurnedDown
		return d.returnedEarlier(note, r)
	case d.madeADebt(note.Stamp, d.facts.Treasury, d.facts.Self, route.Payout):
		r := earlierReturn(note, note.From, d.facts.Self, note.ID)
		r.Treasury = note.Stamp.Account
		d.noteUncredited(note)
		return d.owedEarlier(note, r)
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
		case d.facts.Account == nil, d.facts.Account.EverBank(note.From), d.facts.isColleague(note.Stamp),
			!d.take(debtKey(slip.WalletOf(note.From), t.Asset), amountOf(&t.Payment)):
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
	switch {
	case d.facts.Account == nil && note.Tagged:
		return d.undoPayment(r)
	case !d.facts.inRoster(r.By), unusable(r.Payer) != slip.None:
		return because(Read, slip.NeverPaid)
	case !d.madeADebt(&format.Stamp{Account: r.Treasury}, note.Stamp.Account, r.Payee, note.Plain.Route.Payout):
		return d.returned(note, r)
	}
	return d.returnedDebt(note, r)
}

func (d *Draft) returnedDebt(note *Note, r *slip.Return) Verdict {
	payee := slip.WalletOf(r.Payee)
	covers := func(key string) bool { return d.takeBack(key, note.From, r) }
	switch bank, debt := d.facts.Account.EverBank(r.Payee), debtKey(payee, r.Asset); {
	case !bank && note.From != r.Payee && !note.Tagged && covers(debt): // only the key that could have spent it may say whose it was
		return d.suspend(payee, r.Asset, amountOf(&r.Payment), slip.PayerUnproved)
	case !bank && covers(debt):
		return d.undoPayment(r)
	case bank && (covers(debt) || covers(SuspenseKey(payee, r.Asset)) || covers(WrittenOffKey(payee, r.Asset))):
		return d.undoPayout(note, r)
	}
	d.reportForeign(note, r.Payee)
	return d.doubt(note, r, slip.AtHome)
}

// doubt books a return that nothing here covers.
func (d *Draft) doubt(note *Note, r *slip.Return, otherwise slip.Reason) Verdict {
	d.awaitEstate(r.By)
	if note.Doubt == nil || note.From != r.Payee && !slices.Contains(d.ask(Need{Question: Heirs, Desk: r.Payee}).Heirs, note.From) {
		return because(Read, otherwise)
	}
	switch note.Doubt() {
	case Credited:
		return d.undoPayout(note, r)
	case Suspended:
		return because(Suspended, slip.Unproved)
	default:
		return because(Read, otherwise)
	}
}

// ReturnerOf returns the key for which an earlier return speaks. An heir named the desk that had left in its memo.
func ReturnerOf(plain *seal.Content, signer format.Address) format.Address {
	rest, says := strings.CutPrefix(string(plain.Memo), "in place of desk ")
	name, _, _ := strings.Cut(rest, ": ")
	if desk, err := format.ParseAddress(name); says && err == nil {
		return desk
	}
	return signer
}

// ReleaseEarlier deletes the record of a return that an earlier release held, and sends the slip that says the same.
// If a debt stands for that money, there is nothing to send.
func (d *Draft) ReleaseEarlier(key string, to format.Address, held *seal.Content) Verdict {
	return d.step(noteRoom, func() Verdict {
		d.set(key, nil)
		origin := held.Route.Returns
		if origin == nil || held.Route.PassTo != nil || held.Amount == 0 || ledger.CheckAsset(held.Asset, held.Amount) != nil || unusable(to) != slip.None {
			return Verdict{}
		}
		cause := &Note{ID: origin.Note, From: to, Plain: held}
		why := slip.Why{Reason: slip.TurnedDown, Words: strings.ToValidUTF8(string(clip(held.Memo)), "")}
		if held.Route.Declines() {
			return d.decline(cause, why)
		}
		r := earlierReturn(cause, origin.Partition, ReturnerOf(held, d.facts.Self), origin.Note)
		r.Treasury, r.Why = d.ask(Need{Question: Heirs, Desk: origin.Partition}).Treasury, why
		if d.madeADebt(&format.Stamp{Account: r.Treasury}, d.facts.Treasury, r.Payee, held.Route.Payout) {
			return d.owedEarlier(cause, r)
		}
		return d.giveBack(cause, to, why, r)
	})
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
	}
	r := earlierReturn(note, note.From, ReturnerOf(note.Plain, paid.Partition), returns.Note)
	r.Treasury, r.Reason = note.Stamp.Account, slip.TurnedDown
	if d.madeADebt(note.Stamp, paid.Account, paid.Partition, note.Plain.Route.Payout) {
		return d.owedEarlier(note, r) // as a slip it bounces again, and then goes to the heir
	}
	return d.sendToHeir(note, r)
}

// inheritEarlier books an earlier hand-over.
func (d *Draft) inheritEarlier(note *Note) Verdict {
	var earlier ledger.Estate
	if codec.Decode(note.Plain.Memo, &earlier) != nil {
		return because(Read, slip.Unreadable)
	}
	stamp := note.Stamp
	if note.Bounce != nil {
		stamp = &note.Bounce.Paid
	}
	estate := &slip.Estate{Keys: earlier.Keys}
	for _, left := range earlier.Keys { // those releases paid nothing out of suspense
		estate.Records = append(estate.Records, AllSettledRecord(left.Desk))
	}
	verdict := d.inherit(stamp, estate)
	for _, debt := range slices.Concat(earlier.Debts, earlier.PaidOut) {
		if verdict.Outcome == Credited {
			d.add(debt.Key, amount(debt.Sum))
		}
	}
	return verdict
}
