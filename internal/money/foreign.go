package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// An earlier release recorded a debt to another treasury's desk as it did to a wallet, and half an address does not tell them apart.
// Such a desk never orders. So it turns the payment down, and the payer takes back the debt if it still has that.
// Otherwise the payer tells the home, which puts in suspense all that is swept to that address, before or afterwards.

type deskKind uint8

const (
	foreignDesk deskKind = iota + 1
	elderDesk
)

func (f *Facts) isForeign(treasury format.Hash) bool {
	return f.Account != nil && treasury != format.Hash{} && treasury != f.Treasury
}

// owedEarlier books an earlier payment that made a debt, or the return of one that has yet to reach its payer.
func (d *Draft) owedEarlier(cause *Note, r *slip.Return) Verdict {
	if !d.facts.isForeign(r.Treasury) || unusable(r.Payer) != slip.None {
		return because(Read, slip.AtHome)
	}
	r.Why = slip.Why{Reason: slip.PayeeIsDesk} // which tells it from the return of a payout
	return d.giveBack(cause, cause.From, r.Why, r)
}

// reportForeign tells a payee's home that it is another treasury's desk, if that note shows it.
func (d *Draft) reportForeign(note *Note, payee format.Address) {
	if f := d.facts; f.isForeign(note.Stamp.Account) && f.hasTellers() && !f.isTeller() && unusable(payee) == slip.None {
		d.giveBack(note, f.homeOf(payee), slip.Why{}, &slip.Recall{Payer: payee, Payee: payee})
	}
}

// markForeign books that report. It takes only the operators' word, or a member could stop any wallet's sweeps.
func (d *Draft) markForeign(desk format.Address) Verdict {
	a := d.account(slip.WalletOf(desk))
	if a.Holder != nil || a.isControlled() || !d.facts.isForeign(d.ask(Need{Question: Heirs, Desk: desk}).Treasury) {
		return because(Read, slip.Claimed)
	}
	a.Desk = foreignDesk
	d.keepSwept(a)
	return Verdict{}
}

// meetForeign follows a note by which a key has turned a credit down, or a bounce off it. Its stamp may show another treasury's desk.
// No report comes of one that consumed its earlier payments before it upgraded, and only it knows whether it credited them.
func (d *Draft) meetForeign(note *Note) {
	a := d.account(slip.WalletOf(note.From))
	switch {
	case !a.Funded || !d.facts.isForeign(note.Stamp.Account):
	case a.Holder == nil && a.Desk == 0:
		for _, b := range a.final() {
			d.addDisputes(DisputedKey(SuspenseKey(a.wallet, b.Asset)), dispute{note.From, b.Amount})
		}
		a.Desk = foreignDesk
		d.keepSwept(a)
	case a.Holder != nil && note.Bounce != nil: // it has left, and can no longer give the account up
		d.suspendAccount(note.From, slip.PayeeIsDesk)
	}
}

// markElder follows a desk's own sweep. If its join was in doubt at the upgrade, a colleague may have swept a debt to it that is void after all.
func (d *Draft) markElder(desk format.Address) {
	if !d.facts.keeps(slip.WalletOf(desk)) {
		return
	}
	if a := d.account(slip.WalletOf(desk)); a.Holder == nil && a.Desk == 0 && d.isElder(desk) {
		a.Desk = elderDesk
		d.keepSwept(a)
	}
}

// noteSwept follows the credit of a debt.
func (d *Draft) noteSwept(debt slip.Holding) {
	if a := d.account(debt.Owner); a.Holder == nil && canHold(a.Swept, debt.Asset, amount(debt.Amount), slip.MaxAccountAssets) {
		a.Swept = withBalance(a.Swept, debt.Asset, a.Swept.Of(debt.Asset).Add(amount(debt.Amount)), true)
		d.keepSwept(a)
	}
}

// keepSwept stores an account that is not open. A foreign desk turns its other credits down one by one.
func (d *Draft) keepSwept(a *account) {
	if a.Desk != 0 {
		for _, b := range a.Swept {
			if d.debitAccount(a, b.Asset, b.Amount) && a.Desk != elderDesk {
				d.suspend(a.wallet, b.Asset, b.Amount, slip.PayeeIsDesk)
			}
			a.Number++
		}
		a.Swept = nil
	}
	d.put(AccountKey(a.wallet), &a.Account)
}
