package money

import (
	"encoding/binary"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A teller keeps no money for a key that can give no order, since nobody could ever move it.
// Its writer calls Vacate for each such key at its start, with each new roster, and after a step has changed that key's account.

// Orderless returns those keys, among the ones whose home this teller is.
func (f *Facts) Orderless() []format.Address {
	return slices.DeleteFunc(f.Account.Roster().Left, func(key format.Address) bool { return !f.keeps(slip.WalletOf(key)) })
}

// Vacate empties the account of a desk that has left. The money goes to its last heir, or else to suspense.
// The outcome is Read if there was none, and NoRoom until the desk's chain is closed.
func (d *Draft) Vacate(key format.Address) Verdict {
	return d.step(paymentRoom, func() (verdict Verdict) {
		if len(d.account(slip.WalletOf(key)).final()) == 0 {
			return verdict
		}
		line := d.ask(Need{Question: Heirs, Desk: key})
		if line.Yes && len(line.Heirs) == 0 {
			return Verdict{Outcome: NoRoom}
		}
		d.markElder(key) // which it may have left too soon to cause
		a := d.account(slip.WalletOf(key))
		verdict.Outcome = Paid
		for _, b := range slices.Clone(a.final()) {
			if d.debitAccount(a, b.Asset, b.Amount) {
				a.Number++
				verdict = d.passToHeir(key, line, a.Number, b)
			}
		}
		a.Swept = nil
		d.put(AccountKey(a.wallet), &a.Account)
		return verdict
	})
}

// final returns the money that no payer can take back.
func (a *account) final() ledger.Balances {
	if a.Holder == nil {
		return a.Swept
	}
	return a.Balances
}

// passToHeir sends one balance on as a return to the desk, so that it follows the line of heirs as any return does.
func (d *Draft) passToHeir(desk format.Address, line Answer, entry uint64, b ledger.Balance) Verdict {
	heir := line.last(desk)
	if !line.Yes || b.Amount.Hi > 0 || d.facts.Full(heir) || d.facts.Account.IsTeller(heir) {
		return d.suspend(slip.WalletOf(desk), b.Asset, b.Amount, slip.NoHeir)
	}
	back := &slip.Return{
		Treasury: d.facts.Treasury, By: desk, Payment: slip.Payment{Payer: desk, Payee: d.facts.Self, Asset: b.Asset, Amount: b.Amount.Lo},
		Why: slip.Why{Reason: slip.PayeeLeft, Words: "it was in the account of a desk that has left"},
	}
	binary.BigEndian.PutUint64(back.Ref[8:], entry)
	d.send(heir, back)
	return Verdict{Outcome: Paid}
}

// last returns the end of a desk's line of heirs.
func (line Answer) last(desk format.Address) format.Address {
	return append([]format.Address{desk}, line.Heirs...)[len(line.Heirs)]
}
