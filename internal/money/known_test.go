package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

// Each of these passes while its bug of docs/known-issues.md is there.

func TestKnownAPassedOnPaymentToALostKeyCannotBeRecalled(t *testing.T) {
	c := newChain(teller)
	c.setUsed(alice, false)
	c.Answers[Need{Question: Heirs, Desk: alice}] = Answer{}
	c.book(t, Credited, from(desk, &slip.Transfer{Payment: slip.Payment{Payer: bob, Payee: alice, Asset: "USD", Amount: 5}}))
	c.Now = 365 * day
	denial := only[*slip.Denial](t, c.book(t, Read, dated(c.Now, from(desk, &slip.Recall{Payer: bob, Payee: alice}))))
	if denial.Reason != slip.Claimed {
		t.Errorf("the reason is %q", denial.Reason)
	}
}

func TestKnownAPaymentOnItsWayToAnUpgradedTellerHasArrived(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(bob, "USD", 5))
	c.Now = 100
	c.endTransition(t, 2) // its first under this release
	q := &slip.Question{Recall: slip.Recall{Payer: alice, Payee: bob, Ref: refAt(90)}, Asked: refAt(90)}
	if got := only[*slip.Denial](t, c.book(t, Read, &Note{From: alice, Slip: q})).Reason; got != slip.Claimed {
		t.Errorf("a payment that the teller has yet to see gets %q", got)
	}
}

func TestKnownAReturnToAnAccountWithTooManyAssetsGoesToSuspense(t *testing.T) {
	c := fullAccount(t)
	paid := only[*slip.Transfer](t, c.book(t, Paid, purchase(alice, 1, shop, assetAt(0), 1)))
	c.book(t, Credited, wages(alice, "EUR", 5)) // in the place that she has freed
	c.book(t, Suspended, returnOf(paid, teller, shop))
}

func TestKnownOneCentOpensAnyNumberOfAccounts(t *testing.T) {
	c := newChain(teller)
	c.Strangers = 0
	c.book(t, Credited, wages(addressOf(10), "USD", 1))
	for i := byte(10); i < 250; i++ {
		c.book(t, Paid, purchase(addressOf(i), 1, addressOf(i+1), "USD", 1))
	}
	if c.records[AccountKey(slip.WalletOf(addressOf(10)))] == nil {
		t.Error("the first account, which is empty, is gone")
	}
}
