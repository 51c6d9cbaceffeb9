package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A credit can be undone only while its account is not open, and every order opens it. So nothing of
// such a credit has been spent, and the payee's home alone decides between a recall and a claim.

// Recall asks for a payment of this desk's back. The answer is a Return or a Denial, and asking again is harmless.
func (d *Draft) Recall(payee format.Address, ref slip.Ref) Verdict {
	return d.step(paymentRoom, func() Verdict {
		if !d.facts.hasTellers() {
			return because(Refused, slip.NoSuchCredit)
		}
		d.send(d.facts.homeOf(payee), &slip.Recall{Payer: d.facts.Self, Payee: payee, Ref: ref})
		return Verdict{}
	})
}

func (d *Draft) recall(note *Note, r *slip.Recall) Verdict {
	switch {
	case note.Stamp == nil:
		return d.recallForWallet(note, r)
	case !d.facts.keeps(slip.WalletOf(r.Payee)):
		return because(Read, slip.Misrouted)
	case note.From == r.Payee:
		defer d.meetForeign(note)
		return d.undoCredit(note, r, nil)
	case !d.facts.isColleague(note.Stamp):
		return because(Read, slip.Untrusted)
	case r.Payer == r.Payee:
		return d.markForeign(r.Payee)
	}
	verdict := d.undoCredit(note, r, &note.From)
	if verdict.Outcome == Read && !d.facts.Full(note.From) {
		d.send(note.From, &slip.Denial{Recall: *r, Reason: verdict.Reason})
	}
	return verdict
}

// isLeavers reports the recall of a payment by the desk that made it and has left since. That has no chain to ask by, so it
// sends a direct note. The money bounces off it, and goes to its heir. So nothing is gained with a key that it has replaced.
func (d *Draft) isLeavers(note *Note, r *slip.Recall) bool {
	if note.Stamp != nil || !d.facts.keeps(slip.WalletOf(r.Payee)) || !d.facts.Account.HasLeft(note.From) {
		return false
	}
	credit, _ := d.creditOf(r)
	return credit.by == note.From
}

// recallForWallet takes a wallet's recall to the payee's home, which may be this teller too.
func (d *Draft) recallForWallet(note *Note, r *slip.Recall) Verdict {
	if r.Payer != note.From {
		return because(Read, slip.Misrouted)
	}
	if a, unanswered := d.admit(note, r.Ref); a == nil {
		return because(Read, unanswered)
	}
	verdict := because(Read, slip.PayeeFull)
	switch home := d.facts.homeOf(r.Payee); {
	case home == d.facts.Self:
		verdict = d.undoCredit(note, r, &home)
	case d.isTooSoonByPayersClock(r):
		verdict.Reason = slip.TooSoon
	case !d.facts.Full(home):
		d.send(home, r)
		return Verdict{}
	}
	if verdict.Outcome == Read {
		d.tellDenial(&slip.Denial{Recall: *r, Reason: verdict.Reason})
	}
	return verdict
}

// creditOf returns the unclaimed credit that a recall names, or why there is none.
func (d *Draft) creditOf(r *slip.Recall) (credit unclaimed, _ slip.Reason) {
	a := d.account(slip.WalletOf(r.Payee))
	if !a.Funded {
		return credit, d.unrecorded(r, a)
	}
	creditKey, undoneKey := creditKeys(r)
	if undone, found := load[slip.Reason](d, undoneKey); found { // first, since the account may have opened since
		return credit, max(undone, slip.Recalled)
	}
	if a.Holder != nil {
		if d.unrecorded(r, a) != slip.Claimed && d.get(creditKey) == nil {
			return credit, slip.NoSuchCredit
		}
		return credit, slip.Claimed
	}
	credit, found := load[unclaimed](d, creditKey)
	if !found || !d.facts.inRoster(credit.by) {
		return credit, d.unrecorded(r, a)
	}
	if a.Latest > 0 { // the account has gone to suspense
		return credit, slip.Claimed
	}
	return credit, slip.None
}

// undoCredit sends an unclaimed credit back to the member that it came from. That member asks, or else the payee turns it down.
func (d *Draft) undoCredit(note *Note, r *slip.Recall, asker *format.Address) Verdict {
	credit, reason := d.creditOf(r)
	if reason == slip.Claimed && asker == nil && d.facts.isForeign(note.Stamp.Account) {
		credit, reason = d.creditToTurnDown(r)
	}
	if reason != slip.None {
		return because(Read, reason)
	}
	a := d.account(slip.WalletOf(r.Payee))
	_, undoneKey := creditKeys(r)
	by := credit.by
	if home := d.facts.homeOf(r.Payer); asker != nil && *asker == home && credit.by != r.Payer {
		by = home // a desk may have passed it on for the wallet, whose money is now there
	}
	back := &slip.Return{
		Treasury: d.facts.Treasury, By: by, Why: slip.Why{Reason: slip.PayeeIsDesk},
		Payment: slip.Payment{Payer: r.Payer, Payee: r.Payee, Ref: r.Ref, Asset: credit.asset, Amount: credit.amount},
	}
	switch {
	case asker != nil && *asker != by:
		return because(Read, slip.NoSuchCredit)
	case asker != nil && d.barToRecall(r, credit) != slip.None:
		return because(Read, d.barToRecall(r, credit))
	case credit.amount == 0 || !d.debitAccount(a, credit.asset, amountOf(&back.Payment)):
		return because(Read, slip.NoSuchCredit) // only a thief's record says so
	case asker != nil:
		back.Reason = slip.Recalled
	}
	d.put(undoneKey, &back.Reason)
	d.enter(a, &r.Payee, slip.Advice{Event: slip.TakenBack, Ref: r.Ref, Party: r.Payer, Asset: back.Asset, Amount: ledger.Sum{Lo: back.Amount}, Why: back.Why})
	if back.By == d.facts.Self {
		d.undoPayment(back)
	} else {
		d.giveBack(note, back.By, back.Why, back)
	}
	return Verdict{SentBack, back.Why, Need{}}
}

// denied books the answer to a recall that moved nothing.
func (d *Draft) denied(note *Note, denial *slip.Denial) Verdict {
	if !d.facts.isColleague(note.Stamp) {
		return because(Read, slip.Untrusted)
	}
	if d.facts.keeps(slip.WalletOf(denial.Payer)) {
		d.tellDenial(denial)
	}
	return because(Read, denial.Reason)
}

func (d *Draft) tellDenial(denial *slip.Denial) {
	advice := slip.Advice{Event: slip.NotRecalled, Ref: denial.Ref, Party: denial.Payee, Why: slip.Why{Reason: denial.Reason}}
	d.tell(d.account(slip.WalletOf(denial.Payer)), &denial.Payer, advice)
}
