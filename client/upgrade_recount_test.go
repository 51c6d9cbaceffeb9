package client_test

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// walletOwedBy is earlierWallet for a chain that only earlier releases have written.
func (tr *treasury) walletOwedBy(desk client.Key) client.Key {
	wallet := client.GenerateKey()
	tr.record(desk, debtTo(wallet, 100))
	tr.extendAsEarlier(wallet, func(x *format.Transition, change *ledger.Change) {
		x.Partition, x.Previous = wallet.Address(), client.Hash{}
		try.OK(tr.t, change.Balances.Credit("USD", 105))
		change.Edits = []ledger.Edit{
			{Key: ledger.AccountKey(desk.Address()), Value: tr.Network.Trusted[0][:]},
			{Key: ledger.BackingKey("USD"), Value: codec.Encode(&ledger.Backing{{Desk: desk.Address(), Amount: 100}})},
		}
	})
	return wallet
}

// convertAsFifthRelease deletes a wallet's shares, and takes only so much out of its own balance.
func (tr *treasury) convertAsFifthRelease(wallet client.Key, taken uint64) {
	tr.extendAsEarlier(wallet, func(_ *format.Transition, change *ledger.Change) {
		try.OK(tr.t, change.Balances.Debit("USD", taken))
		change.Edits, change.Movements = []ledger.Edit{{Key: ledger.BackingKey("USD")}}, (&movement.Record{Time: time.Now()}).Encode(nil)
	})
}

func TestAnAbandonedDesksShareIsNotInAWalletsOwnBalance(t *testing.T) {
	for _, c := range []struct{ swept, converted bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			tr := newBareTreasury(newWorld(t, withWeb), 3)
			gone := tr.desks[2]
			wallet, has, dues := tr.walletOwedBy(gone), uint64(5), 1
			if c.converted {
				tr.convertAsFifthRelease(wallet, 0)
			}
			tr.addTellers()
			if c.swept {
				tr.receive(gone, 0)
				has, dues = 105, 0
			}
			tr.abandon(gone)
			device := tr.newDevice()
			tr.eventually("TypeScript shows it apart", func() bool {
				return device.call("balance", wallet, "", usd(gone, 0)).USD == has && device.call("abandoned", wallet, "", usd(gone, 0)).USD == 105-has
			})
			for range 2 {
				tr.awaitHolding(wallet, has, dues)
				for _, due := range try.Value(tr.client.Balance(t.Context(), wallet)).Dues {
					if !due.Abandoned || due.Amount.Lo != 100 {
						t.Errorf("it waits for %+v", due)
					}
				}
				tr.receive(wallet, 0)
			}
		})
	}
}

func TestAPaymentThatComesBackAfterTheConversionMakesUpWhatThatLacked(t *testing.T) {
	for _, converted := range []bool{false, true} {
		t.Run(fmt.Sprint("by the fifth release ", converted), func(t *testing.T) {
			tr, friend := newBareTreasury(newWorld(t), 1), client.GenerateKey()
			wallet := tr.walletOwedBy(tr.desks[0])
			back := tr.payAsEarlier(tagged, "", wallet, friend, 102, client.Route{})
			if converted {
				tr.convertAsFifthRelease(wallet, 3)
			}
			tr.expectAccount(wallet, 100, tr.desks[0], wallet)
			tr.forge(friend, back)
			tr.eventually("the return is consumed", func() bool {
				tr.receive(wallet, 0)
				return tr.recordsOf(wallet)[ledger.ReturnedKey(back.route.Returns.Number, 0)] != ""
			})
			tr.awaitHolding(wallet, 105, 0)
			tr.pay(wallet, usd(tr.desks[0], 100))
			expect(t, result(tr.device(wallet).Pay(t.Context(), "", usd(friend, 6))), client.Refused)
			tr.awaitHolding(wallet, 5, 0)
		})
	}
}
