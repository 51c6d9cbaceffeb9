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
