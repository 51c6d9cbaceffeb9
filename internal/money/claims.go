package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// Whether a credit is unclaimed, and from when its payer can take it back. The period goes by the network's time alone.

// recordCredit follows the credit of a transfer that a member has sent.
func (d *Draft) recordCredit(by format.Address, t *slip.Transfer) {
	open, byWallet := d.account(slip.WalletOf(t.Payee)).Holder != nil, t.Payer != by
	if open && !byWallet {
		return
	}
	r := &slip.Recall{Payer: t.Payer, Payee: t.Payee, Ref: t.Ref}
	key, _ := creditKeys(r)
	if open {
		d.set(key, []byte{1}) // which shows that its payer is no stranger
		return
	}
	d.put(key, &unclaimed{by, t.Asset, t.Amount, d.facts.Now + d.claimPeriod()})
}

func (d *Draft) claimPeriod() slip.Time {
	return slip.Time(d.facts.Account.Tellers.ClaimPeriod().Milliseconds())
}

// barToRecall returns why the payer of a credit to an account that is not open cannot have it back now.
func (d *Draft) barToRecall(r *slip.Recall, credit unclaimed) slip.Reason {
	switch {
	case d.isFromBeforeTellers(r, credit), d.ask(Need{Question: UsedAsWallet, Desk: r.Payee}).Yes:
		return slip.Claimed
	case d.facts.Now < d.endOfPeriod(r, credit):
		return slip.TooSoon
	}
	// The wallet may have been used while nothing could record that, so the period has begun again.
	if at := d.ask(Need{Question: SignTurnedDown, Desk: r.Payee}).At; at > 0 && d.facts.Now < at+d.claimPeriod() {
		return slip.TooSoon
	}
	return slip.None
}

// isFromBeforeTellers reports a payee that was paid as a wallet then: its money was swept, or a desk has passed this payment on.
// Those releases left no sign of use, so it counts as used, unless it has become a desk.
func (d *Draft) isFromBeforeTellers(r *slip.Recall, credit unclaimed) bool {
	passedOn := credit.by != r.Payer && !d.facts.Account.IsTeller(credit.by)
	if !passedOn && len(d.account(slip.WalletOf(r.Payee)).Swept) == 0 {
		return false
	}
	return d.ask(Need{Question: Heirs, Desk: r.Payee}).Treasury == format.Hash{}
}
