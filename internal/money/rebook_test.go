package money

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestASurvivorThatMayBeARefundCountsAgainstTheSale(t *testing.T) {
	c := newChain(shop)
	c.Now = math.MaxInt64
	c.book(t, Credited, paymentOfRequest(c.SignerKey))
	c.do(t, Paid, func(d *Draft) Verdict {
		return d.Rebook(Survivor{Payment: slip.Payment{Ref: refAt(1), Asset: "USD", Amount: 50}, Mailbox: teller})
	})
	if sale, _ := c.draft().Sale("order"); sale.Refunded != 50 || !sale.AtMost {
		t.Errorf("the sale is %+v, want at most 50 refunded", sale)
	}
}

func TestASettlementWhosePaymentHasSurvivedMakesNoNote(t *testing.T) {
	c, key := newChain(desk), SuspenseKey(slip.WalletOf(bank), "USD")
	c.do(t, Suspended, func(d *Draft) Verdict { return d.suspend(slip.WalletOf(bank), "USD", amount{Lo: 400}, slip.None) })
	c.do(t, Paid, func(d *Draft) Verdict {
		return d.Rebook(Survivor{Payment: slip.Payment{Payer: desk, Payee: alice, Ref: refAt(1), Asset: "USD", Amount: 400}, Mailbox: teller})
	})
	settle := func(want Outcome, s Settlement) []Output {
		return c.do(t, want, func(d *Draft) Verdict { return d.Settle(key, s) })
	}
	settle(Refused, Settlement{To: shop, Ref: refAt(1), Amount: 400})
	made := settle(Paid, Settlement{To: alice, Ref: refAt(1), Amount: 400})
	if arrears := c.draft().sum(arrearsKey(slip.WalletOf(desk), "USD")); len(made) > 0 || !arrears.IsZero() {
		t.Errorf("it makes %+v, and leaves arrears of %v", made, arrears)
	}
}

func TestAnAccountsNextCreditPaysItsArrears(t *testing.T) {
	c := newChain(teller)
	c.do(t, Paid, func(d *Draft) Verdict {
		return d.Rebook(Survivor{Payment: slip.Payment{Payer: alice, Payee: shop, Ref: refAt(1), Asset: "USD", Amount: 50}, Mailbox: shop})
	})
	c.book(t, Credited, wages(alice, "USD", 80))
	if left := c.draft().account(slip.WalletOf(alice)).Balances.Of("USD"); !left.Equals64(30) {
		t.Errorf("the account has %v, want 30", left)
	}
}
