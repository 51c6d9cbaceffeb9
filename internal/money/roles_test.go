package money

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// opened returns a teller that has 500 in a key's open account.
func opened(t *testing.T, key format.Address) *chain {
	c := newChain(teller)
	c.book(t, Credited, wages(key, "USD", 500))
	c.book(t, Read, &Note{From: key, Slip: new(slip.Inquiry)})
	return c
}

func (c *chain) expectSuspended(t *testing.T, owner format.Address, outputs []Output) {
	t.Helper()
	advice := only[*slip.Advice](t, outputs)
	if got := c.sum(SuspenseKey(slip.WalletOf(owner), "USD")); got.Lo != 500 || len(advice.Balances) > 0 || !c.balances.Of("USD").IsZero() {
		t.Errorf("%v are in suspense, and the owner is told of %v", got, advice.Balances)
	}
}

func TestAFormerBanksAccountGoesToSuspense(t *testing.T) {
	c := opened(t, alice)
	p := c.Account.Propose()
	p.Roster.AddBank(alice)
	c.Account = c.Account.With(p.Roster, format.Stretch{})
	c.removeBank(alice)
	if !slices.Contains(c.Orderless(), alice) {
		t.Fatal("the teller takes it for a key that can order")
	}
	c.expectSuspended(t, alice, c.do(t, Suspended, func(d *Draft) Verdict { return d.Vacate(alice) }))
	c.do(t, Read, func(d *Draft) Verdict { return d.Vacate(alice) })

	c.book(t, Credited, wages(bob, "USD", 5))
	c.do(t, Suspended, func(d *Draft) Verdict { return d.suspendAccount(bob, slip.FromBank) })
	question := &Note{From: desk, Slip: &slip.Question{Recall: slip.Recall{Payer: desk, Payee: bob}}}
	if answer := only[*slip.Denial](t, c.book(t, Read, question)); answer.Reason != slip.Claimed {
		t.Errorf("of a credit that has gone to suspense, its payer is told %q", answer.Reason)
	}
}

func TestTheAccountOfAnotherTreasurysDeskGoesToSuspense(t *testing.T) {
	c, abroad := opened(t, alice), newChain(alice)
	abroad.Account, abroad.Treasury = &format.Account{Partitions: []format.Address{alice}}, format.Hash{7}
	stated := only[*slip.Advice](t, c.book(t, Read, &Note{From: alice, Slip: new(slip.Inquiry)}))
	notice := from(alice, only[*slip.Recall](t, abroad.book(t, SentBack, from(teller, stated))))
	notice.Stamp.Account = format.Hash{}
	c.book(t, Read, notice) // a wallet can order
	notice.Stamp.Account = abroad.Treasury
	outputs := c.book(t, Suspended, notice)
	c.expectSuspended(t, alice, outputs)
	abroad.book(t, Read, from(teller, outputs[0].Slip))
}

func TestARecoveredDeskHasItsAccountPaidOnlyToItself(t *testing.T) {
	c := opened(t, shop)
	c.book(t, Read, from(desk, &slip.Recall{Payer: shop, Payee: shop}))
	outputs := c.book(t, Read, from(shop, &slip.Recall{Payer: shop, Payee: shop}))
	if paid := only[*slip.Transfer](t, outputs); paid.Payee != shop || paid.Amount != 500 {
		t.Errorf("it pays %+v", paid)
	}
}

func TestAnotherTreasurysDeskTurnsDownACreditThoughItsInquiryCameFirst(t *testing.T) {
	turnDown := from(alice, &slip.Recall{Payer: desk, Payee: alice})
	turnDown.Stamp.Account = format.Hash{7}
	c := opened(t, alice)
	c.book(t, SentBack, turnDown)
	c.book(t, Read, turnDown)

	giveUp := from(alice, &slip.Recall{Payer: alice, Payee: alice})
	giveUp.Stamp = turnDown.Stamp
	for outcome, takesIt := range map[Outcome]*Note{Paid: purchase(alice, 1, shop, "USD", 500), Suspended: giveUp} {
		c = opened(t, alice)
		c.book(t, outcome, takesIt)
		c.book(t, Credited, from(shop, &slip.Transfer{Payment: slip.Payment{Payer: shop, Payee: alice, Asset: "USD", Amount: 500}}))
		c.book(t, Read, turnDown) // or the shop's money would go to the desk
	}
}
