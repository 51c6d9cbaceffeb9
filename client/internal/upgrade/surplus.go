package upgrade

import (
	"errors"
	"fmt"
	"strings"

	"noterelay.example/noterelay/internal/format"
)

// Under the first release one wallet could pay another, and no desk saw it. If the second spent that money at a desk, the first
// still seems to have it, and a carry-over would make it twice. The only sign is a key that has put in more than it was paid.

// ErrSurplus reports tallies in which nothing explains such a key.
var ErrSurplus = errors.New("a key that is no bank has put in more than the desks paid it")

// maxNamed is how many of those keys an error names.
const maxNamed = 20

// checkSurplus returns ErrSurplus if any key's surplus may be the money that another is about to be owed.
func checkSurplus(account *format.Account, tallies []*Tally, paidByAll sums) error {
	surplus, spent := sums{}, sums{}
	for _, tally := range tallies {
		credited := sumsOf(tally.Credited)
		for p, amount := range tally.spent(paidByAll) {
			credited.deduct(p, amount)
			spent.add(p.wallet, p.asset, amount)
		}
		for p, early := range credited {
			surplus.add(p.wallet, p.asset, early)
		}
	}
	for p, amount := range spent {
		surplus.add(p.wallet, p.asset, amount-min(amount, paidByAll[p]))
	}
	for _, tally := range tallies {
		for _, own := range tally.Deposited {
			surplus.deduct(purse{own.Wallet, own.Asset}, own.Amount)
		}
	}
	holders := map[string]int{} // by asset
	holds := func(p purse) bool { return paidByAll[p] > spent[p] && !account.EverBank(p.wallet) }
	for p := range paidByAll {
		if holds(p) {
			holders[p.asset]++
		}
	}
	var lines []string
	for _, d := range surplus.list() {
		others := holders[d.Asset]
		if holds(purse{d.Wallet, d.Asset}) {
			others--
		}
		if others > 0 && !account.EverBank(d.Wallet) {
			lines = append(lines, fmt.Sprintf("%d %s from %v", d.Amount, d.Asset, d.Wallet))
		}
	}
	return surplusError(lines)
}

func surplusError(lines []string) error {
	if len(lines) == 0 {
		return nil
	}
	if len(lines) > maxNamed {
		lines = append(lines[:maxNamed], fmt.Sprintf("and %d more", len(lines)-maxNamed))
	}
	return fmt.Errorf(`%w:
  %s
Ask each where that came from, and correct the tallies at every desk.
If another wallet paid it, move the amount from that wallet to this key under "paid", and take it off "early".
If it came from outside, name the key as a bank, or list it in one tally as "deposited":[{"wallet":"ADDRESS","asset":"NAME","amount":"N"}]`,
		ErrSurplus, strings.Join(lines, "\n  "))
}
