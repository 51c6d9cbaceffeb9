package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAPaymentIsReturnedOnlyOnceAllOfItIsBack(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	phone := tr.newDevice()
	for source, payer := range map[client.Funds]client.Key{{}: tr.paidWallet(100), client.OwnBalance: tr.funded(100)} {
		bank := client.GenerateKey()
		tr.nameBank(bank)
		phone.call("pay", payer, "cash", from(source, usd(bank, 100)))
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

func TestAPartThatComesBackIsAddedToOneInTheArchive(t *testing.T) {
	w := newWorld(t)
	desk := w.desk(100)
	writer := w.writer(w.client, desk, client.WriterOptions{})
	try.Value(writer.Pay(t.Context(), "cash", usd(soleBank, 2)))
	for range 300 { // or the page with the payment would have the first part too
		try.Value(writer.Pay(t.Context(), "", usd(client.GenerateKey(), 0)))
	}
	back := slipBack(w.receiveWith(soleBank, client.WriterOptions{Accept: client.AcceptAll}, 1)[0])
	back.Amount = 1
	for range 2 {
		w.forgeSlips(soleBank, desk, back)
		w.inbox(desk, 1)
		standby := w.skipper(desk, "")
		try.OK(t, standby.Receive(t.Context()), standby.Close(), w.client.Archive(t.Context(), desk))
	}
	w.awaitFate(desk, "cash", client.Returned)
}

func keyAt(address client.Address, keys []client.Key) client.Key {
	return keys[slices.IndexFunc(keys, func(k client.Key) bool { return k.Address() == address })]
}
