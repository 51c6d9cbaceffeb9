package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskIsPaidWithItsOwnTreasurysMoneyAtTheFirstTry(t *testing.T) {
	w, wallet := newWorld(t), client.GenerateKey()
	a, b := newTreasury(w, 2), newTreasury(w, 2)
	w.Network.Trusted = append(w.Network.Trusted, a.account.ID(w.Network))
	w.pay(a.desks[0], usd(wallet, 1000))
	w.pay(b.desks[0], usd(wallet, 60))
	w.awaitUSD(wallet, 1060)
	for _, tr := range []*treasury{a, b} {
		w.pay(wallet, usd(tr.desks[1], 50))
		w.receive(tr.desks[1], 1)
		w.expectBalance(tr.desks[1], deposit+50)
	}
	// Both accounts together could cover this, but a payment is never split.
	expect(t, result(a.device(wallet).Pay(t.Context(), "", usd(a.desks[0], 955))), client.Refused, client.ErrOverdraft)
	w.expectBalance(wallet, 960)
}

func TestADeviceThatDoesNotTrustAnIDsTreasuryPaysItFromNowhereElse(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 10)
	tr.send(usd(wallet, 50))
	try.OK(t, tr.writer(tr.client, wallet, client.WriterOptions{}).Receive(t.Context()))
	narrow := *tr.Network
	narrow.Trusted, narrow.Tellers = nil, nil
	other := try.Value(client.New(&narrow, tr.Token, patient))
	defer other.Close()
	for _, id := range []string{"rent", tr.device(wallet).NewID(p)} {
		expect(t, result(tr.device(wallet).Pay(t.Context(), id, p)), client.Saved)
		expect(t, result(tr.open(other, wallet, client.WriterOptions{}).Pay(t.Context(), id, p)), client.InDoubt)
	}
	tr.expectBalance(wallet, 130)
}

func TestAWalletSpendsAnAccountOfOver64Bits(t *testing.T) {
	const tenCoins, payments = 10_000_000_000_000_000_000, 4
	tr, wallet := newTreasury(newWorld(t), 2), client.GenerateKey()
	desk, shop := tr.desks[0], tr.desks[1]
	for range payments {
		tr.sendFrom(tr.bank, usd(desk, tenCoins))
		tr.receive(desk, 1)
		tr.pay(desk, usd(wallet, tenCoins))
	}
	tr.inbox(wallet, payments)
	for i := range payments {
		tr.pay(wallet, usd(shop, tenCoins))
		if note := tr.receive(shop, 1)[0]; note.Discarded != "" {
			t.Fatalf("payment %d was not credited: %s", i+1, note.Discarded)
		}
	}
	tr.expectBalance(wallet, 0)
}
