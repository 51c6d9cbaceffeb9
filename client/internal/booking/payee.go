package booking

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/money"
)

// A teller sends a lone key's payment back only while it has room for strangers, and a network file need not list it.
// So a lone key asks the operators about each payee before it pays from its own balance.

// PayeeNeed returns that question about a payment, and whether it must be asked.
func (d *Draft) PayeeNeed(out *api.Outgoing) (need money.Need, asks bool) {
	isLone := d.Account == nil && !d.Opaque
	movesMoney := out.Amount > 0 && out.To != d.Facts.Self && d.Balances.Of(out.Asset).Cmp64(out.Amount) >= 0
	return money.Need{Question: money.IsTeller, Desk: out.To}, isLone && movesMoney
}

// paysTeller reports a lone key's payment to a teller. While that is not known, it returns what the draft now waits for.
func (d *Draft) paysTeller(out *api.Outgoing) (bool, money.Need) {
	if d.Account == nil && out.Amount > 0 && d.Facts.TrustsAsTeller(out.To) {
		return true, money.Need{}
	}
	need, asks := d.PayeeNeed(out)
	answer, known := d.Facts.Answers[need]
	if !known {
		answer, known = d.Answers[need]
	}
	if asks && !known {
		d.Needs = append(d.Needs, need)
		return false, need
	}
	return asks && answer.Yes, money.Need{}
}
