package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Each desk paid 10 under the first release, and the wallet collected one payment only after its upgrade.
func TestAWalletThatCountedADebtTwiceSpendsAllAtTheFirstTry(t *testing.T) {
	for late := range 2 {
		for _, amounts := range [][]uint64{{20}, {10, 10}} {
			t.Run(fmt.Sprint(late, amounts), func(t *testing.T) {
				tr := newTreasury(newWorld(t), 2)
				wallet, shop := tr.funded(10), tr.desks[late]
				tr.pay(shop, usd(wallet, 10))
				tr.extendAsEarlier(shop, func(_ *format.Transition, change *ledger.Change) {
					change.Edits = append(change.Edits, ledger.Edit{Key: ledger.OwedKey(wallet.Address(), "USD")}) // deletes the debt
				})
				tr.receive(wallet, 1)
				for _, desk := range tr.desks {
					(&uncarried{treasury: tr, wallet: wallet}).carryOver(desk, client.WriterOptions{})
					tr.receive(wallet, 1)
				}
				for _, amount := range amounts {
					tr.pay(wallet, usd(shop, amount))
				}
				tr.settleUntil(deposit+10, tr.desks[1-late], shop)
			})
		}
	}
}

// The shop's share holds its old 10 twice, and a newer 5. The balance shows that only 10 are too many.
func TestAWalletThatCollectedOldAndNewMoneyTogetherSpendsAllAtTheFirstTry(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	wallet, shop := tr.funded(10), tr.desks[1]
	tr.payAsEarlier(untagged, "", shop, wallet, 10, client.Route{})
	tr.pay(shop, usd(wallet, 5))
	tr.receive(wallet, 2)
	for _, desk := range tr.desks {
		tr.carry(desk, wallet, 10)
		tr.receive(wallet, 1)
	}
	tr.pay(wallet, usd(shop, 25))
	if note := tr.receive(shop, 1)[0]; note.Amount != 15 || note.Discarded != "" {
		t.Errorf("the shop saw %+v", note)
	}
}
