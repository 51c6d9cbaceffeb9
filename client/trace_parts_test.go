package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAPaymentIsReturnedOnlyOnceAllOfItIsBack(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	phone := tr.newDevice()
	for _, payer := range []client.Key{tr.paidWallet(100), tr.funded(100)} {
		bank := client.GenerateKey()
		tr.nameBank(bank)
		phone.call("pay", payer, "cash", usd(bank, 100))
		back := slipBack(tr.receiveWith(bank, client.WriterOptions{Accept: client.AcceptAll}, 1)[0])
		back.Amount = 50
		for i, want := range []client.Fate{client.PartlyReturned, client.Returned} {
			tr.forgeSlips(bank, keyAt(back.By, append(tr.tellers, payer)), back)
			tr.settleUntil(uint64(50+50*i), payer)
			tr.awaitFate(payer, "cash", want)
			if got := phone.call("fate", payer, "cash", client.Payment{}).Fates; !slices.Equal(got, []client.Fate{want}) {
				t.Errorf("TypeScript says %v, want %v", got, want)
			}
		}
	}
}

func keyAt(address client.Address, keys []client.Key) client.Key {
	return keys[slices.IndexFunc(keys, func(k client.Key) bool { return k.Address() == address })]
}
