package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Payment is one that a desk or a lone key makes from its own balance. With no amount it is a message.
// The caller checks its fields, pays each id once, and gives each payment a Ref of its own.
type Payment struct {
	To     format.Address
	Ref    slip.Ref
	Asset  string
	Amount uint64
	Memo   []byte
	// Refunds is the reference of the sale that it pays back, if any.
	Refunds string
}

// Pay makes all of some payments, or none. Each adds one output.
func (d *Draft) Pay(batch ...Payment) Verdict {
	return d.whole(func() slip.Reason {
		for _, p := range batch {
			t := &slip.Transfer{Payment: slip.Payment{Payer: d.facts.Self, Payee: p.To, Ref: p.Ref, Asset: p.Asset, Amount: p.Amount}, Memo: p.Memo}
			if p.Amount == 0 {
				d.send(p.To, t)
			} else if reason := d.countRefund(&p); reason != slip.None {
				return reason
			} else if d.facts.isTeller() || !d.debit(p.Asset, amountOf(&t.Payment)) { // all that a teller has is its wallets'
				return slip.LowBalance
			} else if reason := d.Spend(p.Asset, p.Amount, ledger.Sum{Lo: p.Amount}); reason != slip.None {
				return reason
			} else if reason := d.forward(t, false); reason != slip.None {
				return reason
			}
		}
		return slip.None
	})
}

// Notify sends a message that nobody could send again. So it is held while its mailbox is full.
func (d *Draft) Notify(p Payment) {
	if !d.facts.Full(p.To) {
		d.Pay(p)
		return
	}
	var cause format.NoteID
	copy(cause[:], p.Ref[:])
	message := slip.Payment{Payer: d.facts.Self, Payee: p.To, Ref: p.Ref, Asset: p.Asset}
	d.hold(p.To, cause, &slip.Transfer{Payment: message, Memo: p.Memo})
}

// whole is a step that pays, or is refused with no trace.
func (d *Draft) whole(pay func() slip.Reason) Verdict {
	return d.step(paymentRoom, func() Verdict {
		if reason := d.try(pay); reason != slip.None {
			return because(Refused, reason)
		}
		return Verdict{Outcome: Paid}
	})
}

// try takes back all that a rule did, if that ends with a reason.
func (d *Draft) try(rule func() slip.Reason) slip.Reason {
	restore := d.save()
	reason := rule()
	if reason != slip.None {
		restore()
	}
	return reason
}

// forward sends money that was just debited on its way, or returns why it cannot go.
// A writer can let its own payment wait for room. Another's must not hold up the notes behind it.
func (d *Draft) forward(t *slip.Transfer, anothers bool) slip.Reason {
	to, payout, reason := d.route(t.Payee)
	if to != t.Payee && t.Payer != d.facts.Self { // only its payer could have enclosed it
		t.Memo = clip(t.Memo)
	}
	switch {
	case reason != slip.None:
		return reason
	case anothers && (d.tooLong(t.Memo) || d.tooLong(t.Enclosure)):
		return slip.LongMemo
	case to == d.facts.Self && d.facts.isTeller():
		return d.creditWallet(to, t)
	case anothers && d.facts.Full(to):
		return slip.PayeeFull
	case payout:
		d.add(d.payoutKey(d.facts.Self, &t.Payment), amountOf(&t.Payment))
		d.flow(PaidOut, to, 0, t.Asset, amountOf(&t.Payment))
		d.output(to, t)
		return slip.None
	}
	d.send(to, t)
	return slip.None
}

// tooLong reports a memo for which operators that are short of space would refuse the transition, and so stop this writer.
func (d *Draft) tooLong(memo []byte) bool { return d.facts.LowDisks && len(memo) > lowDiskBytes/4 }

// CheckPayee returns why a desk with this policy cannot pay an address, or nil.
func CheckPayee(account *format.Account, policy *ledger.Policy, payee format.Address) error {
	facts := Facts{Account: account, Policy: *policy}
	if facts.inRoster(payee) {
		facts.Self = payee // as if to itself, so that nobody is asked whether it has joined
	}
	if _, _, reason := (&Draft{facts: &facts}).route(payee); reason != slip.None {
		return reason
	}
	return nil
}

// route says which mailbox a payment goes to, and whether it leaves the treasury.
func (d *Draft) route(payee format.Address) (to format.Address, payout bool, refusal slip.Reason) {
	f := d.facts
	switch listed := f.inRoster(payee); {
	case f.Account == nil, f.Account.IsBank(payee):
		return payee, true, slip.None
	case f.Account.IsTeller(payee):
		return to, false, slip.PayeeIsTeller
	case f.Account.HasLeft(payee):
		return to, false, slip.PayeeLeft
	case f.Account.IsFormerBank(payee):
		return to, false, slip.FormerBank
	case payee == f.Self, listed && d.ask(Need{Question: Joined, Desk: payee}).Yes:
		return payee, false, slip.None
	case !listed && !f.isTeller() && f.lists(payee):
		return payee, true, slip.None
	case !f.hasTellers():
		return to, false, slip.NoTellers
	}
	return f.homeOf(payee), false, slip.None
}
