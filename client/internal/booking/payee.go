package booking

import (
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A lone key asks the operators two things before it pays from its own balance. One is whether the payee is a teller,
// which sends a payment back only while it has room for strangers, and which a network file need not list.
// The other is whether the key is a bank itself, since a treasury credits nobody with a bank's payment.

var errBankPays = fmt.Errorf("a bank's own balance is what was paid out to it, so its treasury credits no payment from that%.0w",
	slip.FromBank)

// LoneNeeds returns those questions about a payment, as far as they must be asked.
func (d *Draft) LoneNeeds(out *api.Outgoing) []money.Need {
	isLone := d.Account == nil && !d.Opaque && !api.IsBanks(out)
	if !isLone || out.Amount == 0 || out.To == d.Facts.Self || d.Balances.Of(out.Asset).Cmp64(out.Amount) < 0 {
		return nil
	}
	needs := []money.Need{{Question: money.IsTeller, Desk: out.To}}
	for _, tellers := range d.Facts.Trusted {
		if len(tellers) > 0 { // only a member's chain can tell
			return append(needs, money.Need{Question: money.IsBank, Desk: d.Facts.Self})
		}
	}
	return needs
}

// checkLonePayment returns why a lone key must not make a payment. While that is not known, it returns what the draft now waits for.
func (d *Draft) checkLonePayment(out *api.Outgoing) (money.Need, error) {
	if d.Account == nil && out.Amount > 0 && d.Facts.TrustsAsTeller(out.To) {
		return money.Need{}, slip.PayeeIsTeller
	}
	for _, need := range d.LoneNeeds(out) {
		answer, known := d.Facts.Answers[need]
		if !known {
			answer, known = d.Answers[need]
		}
		switch {
		case !known:
			d.Needs = append(d.Needs, need)
			return need, nil
		case answer.Yes && need.Question == money.IsBank:
			return money.Need{}, errBankPays
		case answer.Yes:
			return money.Need{}, slip.PayeeIsTeller
		}
	}
	return money.Need{}, nil
}
