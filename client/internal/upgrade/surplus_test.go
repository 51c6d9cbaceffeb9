package upgrade

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// The desk paid Alice 100, and Bob put 100 in.
func TestNothingIsCarriedOverWhileAKeysSurplusIsUnexplained(t *testing.T) {
	desk, alice, bob := address(0), address(1), address(2)
	usd := func(wallet format.Address, amount uint64) Debt {
		return Debt{Wallet: wallet, Asset: "USD", Amount: amount}
	}
	pays, gets := func(d Debt) Flow { return Flow{Debt: d, Paid: true} }, func(d Debt) Flow { return Flow{Debt: d} }
	story := []Flow{pays(usd(alice, 100)), gets(usd(bob, 100))}
	for name, c := range map[string]struct {
		flows     []Flow
		deposited []Debt
		banks     []format.Address
		refused   bool
		owed      uint64
	}{
		"nobody says why":              {flows: story, refused: true},
		"he was paid as much later":    {flows: append(story[:2:2], pays(usd(bob, 100))), refused: true},
		"only a part is explained":     {flows: story, deposited: []Debt{usd(bob, 99)}, refused: true},
		"it was his own":               {flows: story, deposited: []Debt{usd(bob, 100)}, owed: 100},
		"he is a bank":                 {flows: story, banks: []format.Address{bob}, owed: 100},
		"it is moved to him":           {flows: []Flow{pays(usd(bob, 100)), gets(usd(bob, 100))}},
		"she has spent all of her own": {flows: append(story[:2:2], gets(usd(alice, 100)))},
		"it is another asset":          {flows: []Flow{story[0], gets(Debt{Wallet: bob, Asset: "EUR", Amount: 100})}, owed: 100},
	} {
		tally := &Tally{Desk: desk, Deposited: c.deposited}
		tally.Sum(c.flows)
		debts, err := Unspent(&format.Account{Partitions: []format.Address{desk}, Banks: c.banks}, desk, tally)
		if errors.Is(err, ErrSurplus) != c.refused || sumsOf(debts)[purse{alice, "USD"}] != c.owed {
			t.Errorf("%s: the desk owes %v: %v", name, debts, err)
		}
	}
}
