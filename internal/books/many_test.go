package books

import (
	"fmt"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/money"
)

func TestAMemberThatHasHadManyAssetsAnswersAndCannotHideAnOverdraft(t *testing.T) {
	for overdraft, want := range []string{"900 = 700 + 200", "overdrawn shop"} {
		d := newDay()
		flow := func(who int, way money.Way, party, asset, amount int) {
			channel := money.Channel{Way: way, Party: d.at(party), Asset: fmt.Sprint("X", asset)}
			d.cuts[who].Add([]money.Flow{{Channel: channel, Count: 1, Sum: uint128.From64(uint64(amount))}})
		}
		for asset := range maxHidden + 1 {
			flow(fx, money.Deposited, bank, asset, 1)
			flow(fx, money.ToMember, shop, asset, 1)
			flow(shop, money.FromMember, fx, asset, 1)
			flow(shop, money.PaidOut, bank, asset, 1)
		}
		flow(shop, money.PaidOut, bank, 0, overdraft)
		if got := d.outcome(d.gather(t).Verdict()); got != want {
			t.Errorf("the close comes to %q, want %q", got, want)
		}
	}
}
