package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestAWalletGainsNothingByMisdatingItsOrderBothWays(t *testing.T) {
	const paid = 100 * day
	c, gift := newChain(teller), purchase(bob, 0, alice, "USD", 1)
	order := gift.Slip.(*slip.Order)
	c.Now, order.Deadline, order.Ref[0] = paid, paid, 1
	c.setUsed(alice, false)
	c.book(t, Credited, wages(bob, "USD", 5))
	c.book(t, Paid, dated(paid-8*day, gift))
	c.book(t, Read, dated(paid, &Note{From: bob, Slip: &slip.Recall{Payer: bob, Payee: alice, Ref: order.Ref}}))
}

func TestNothingIsRecalledFromAWalletFromBeforeTellers(t *testing.T) {
	sweep := from(desk, &slip.Sweep{Debts: []slip.Holding{{Owner: slip.WalletOf(alice), Asset: "EUR", Amount: ledger.Sum{Lo: 1}}}})
	passedOn := from(desk, &slip.Transfer{Payment: slip.Payment{Payer: bob, Payee: alice, Asset: "USD", Amount: 5}})
	for name, notes := range map[string][3]*Note{
		"its money was swept":           {sweep, wages(alice, "USD", 5), recallOfWages()},
		"passed on, and the desk asks":  {wages(bob, "USD", 1), passedOn, from(desk, &slip.Recall{Payer: bob, Payee: alice})},
		"passed on, and its payer asks": {wages(bob, "USD", 1), passedOn, {From: bob, Slip: &slip.Recall{Payer: bob, Payee: alice}}},
	} {
		t.Run(name, func(t *testing.T) {
			c, standing := newChain(teller), Need{Question: Heirs, Desk: alice}
			c.setUsed(alice, false)
			c.book(t, Credited, notes[0])
			c.book(t, Credited, notes[1])
			c.Now, c.Answers[standing] = 8*day, Answer{}
			c.book(t, Read, dated(c.Now, notes[2]))
			c.Answers[standing] = Answer{Treasury: treasuryID} // a desk can give no order
			c.book(t, SentBack, dated(c.Now, notes[2]))
		})
	}
}

func TestOnlyItsPayerRecallsACredit(t *testing.T) {
	c := newChain(teller)
	c.setUsed(alice, false)
	c.book(t, Credited, wages(alice, "USD", 5))
	c.Now = 8 * day
	c.book(t, Read, dated(c.Now, from(shop, recallOfWages().Slip)))
	c.book(t, SentBack, dated(c.Now, recallOfWages()))
}
