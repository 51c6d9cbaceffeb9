package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestADebtThatAnotherTreasurysDeskHasCreditedCanBeDismissed(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, from(desk, &slip.Sweep{Debts: []slip.Holding{{Owner: slip.WalletOf(bob), Asset: "USD", Amount: ledger.Sum{Lo: 400}}}}))
	c.book(t, Credited, wages(bob, "USD", 1))
	turnsDown := from(bob, &slip.Recall{Payer: desk, Payee: bob})
	turnsDown.Stamp.Account = format.Hash{7}
	if back := only[*slip.Return](t, c.book(t, SentBack, turnsDown)); back.Amount != 1 {
		t.Errorf("%d came back", back.Amount)
	}
	suspense := SuspenseKey(slip.WalletOf(bob), "USD")
	c.do(t, Paid, func(d *Draft) Verdict { return d.Settle(suspense, Settlement{To: teller, WrittenOff: 400}) })
	if !c.balances.Of("USD").IsZero() || c.records[suspense] != nil {
		t.Errorf("the teller keeps %v, and %v in suspense", c.balances, c.sum(suspense))
	}
}
