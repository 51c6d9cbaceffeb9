package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestMoneyThatNoAdviceToldOfIsAnAdjustment(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet := tr.paidWallet(100)
	tr.receiveWith(wallet, client.WriterOptions{Opaque: true}, 1) // so that advice is lost
	tr.pay(tr.desks[0], usd(wallet, 5))
	tr.advised(wallet, slip.Credited, 105)
	postings := try.All(tr.client.Postings(t.Context(), wallet, 0, 0))
	if p := postings[1]; len(p.Movements) != 1 || p.Movements[0].Amount != 5 || p.Adjusted["USD"].Int64() != 100 {
		t.Errorf("got %+v", p)
	}
}

func TestOnlyAnEnclosureProvesWhoWroteAMemo(t *testing.T) {
	tr, wallet, friend := newTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
	liar, shop := tr.open(tr.client, tr.desks[0], client.WriterOptions{}), tr.desks[1]
	for mailbox, payee := range map[client.Address]client.Key{shop.Address(): shop, tr.home(friend).Address(): friend} {
		p := slip.Payment{Payer: wallet.Address(), Payee: payee.Address(), Asset: "USD", Amount: 1}
		forged := try.Value(seal.NewSealer(tr.Network, tr.desks[0]).Enclose(p, []byte("forged")))
		try.OK(t, liar.SendSlip(t.Context(), mailbox, &slip.Transfer{Payment: p, Enclosure: forged}))
		if note := tr.receive(payee, 1)[0]; len(note.Memo) > 0 || note.Discarded != "" {
			t.Errorf("a false enclosure reads as %+v", note)
		}
		p.Ref[0]++
		try.OK(t, liar.SendSlip(t.Context(), mailbox, &slip.Transfer{Payment: p, Memo: []byte("hearsay")}))
		if note := tr.receive(payee, 1)[0]; string(note.Memo) != "hearsay" || !note.MemoUnproved {
			t.Errorf("a member's word reads as %+v", note)
		}
	}
}

func TestATellerThatMustAskAboutAShopPaysEachOfItsOrdersOnce(t *testing.T) {
	const orders = 40
	tr := newTreasury(newWorld(t), 4)
	wallet := tr.paidWallet(orders)
	for _, teller := range tr.tellerWriters {
		try.OK(t, teller.Close())
	}
	for i := range orders { // all but the first desk are strangers to the teller's chain
		tr.order(wallet, usd(tr.desks[i%len(tr.desks)], 1))
	}
	try.OK(t, tr.open(tr.client, tr.home(wallet), client.WriterOptions{MaxNotes: 7}).Receive(t.Context()))
	tr.expectBalance(tr.home(wallet), 0)
	for _, shop := range tr.desks[1:] {
		tr.receive(shop, orders/len(tr.desks))
		tr.expectBalance(shop, deposit+orders/4)
	}
}

func TestAFullTellerHoldsUpOnlyThePaymentsToItsWallets(t *testing.T) {
	const wallets = 50
	w, ctx := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), t.Context()
	desk := w.desk(wallets + 1)
	w.clog(desk, idleTeller(desk))
	writer, results := w.writer(w.client, desk, client.WriterOptions{}), make(chan client.Result, wallets)
	for range wallets {
		writer.PayAsync("", usd(client.GenerateKey(), 1), func(r client.Result) { results <- r })
	}
	expect(t, result(writer.Pay(ctx, "", usd(soleBank, 1))), client.Saved)
	w.expectBalance(desk, wallets)

	w.runTeller(idleTeller(desk), client.WriterOptions{Account: soleDesk(desk)})
	for range wallets {
		expect(t, <-results, client.Saved)
	}
	w.awaitUSD(idleTeller(desk), wallets)
}

func TestAKeyJoinsOnlyIfThatStrandsNoMoneyAndPaysNoIDAgain(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	looked, paid, abroad := tr.paidWallet(50), tr.paidWallet(50), tr.paidWallet(50)
	for _, key := range []client.Key{looked, paid, abroad} {
		tr.awaitUSD(key, 50) // which opens its account
	}
	tr.pay(paid, usd(tr.desks[1], 10))
	for _, c := range []struct {
		key     client.Key
		account *client.Account
	}{{paid, tr.add(paid)}, {abroad, soleDesk(abroad)}} {
		if err := tr.writer(tr.client, c.key, client.WriterOptions{Account: c.account}).Claim(ctx); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("joining gave %v", err)
		}
		tr.pay(c.key, usd(tr.desks[1], 40))
	}

	desk := tr.writer(tr.client, looked, client.WriterOptions{Account: tr.add(looked)})
	tr.eventually("the desk has emptied its account", func() bool {
		try.OK(t, desk.Receive(ctx))
		return desk.State().Balances.Of("USD").Equals64(50)
	})
}

func TestADeskDoesNotPayWhatItsKeyOrderedBeforeItJoined(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	key, rent := tr.paidWallet(30), usd(tr.desks[0], 30)
	for _, teller := range tr.tellerWriters { // with a verdict, the key could not join at all
		try.OK(t, teller.Close())
	}
	device := tr.device(key)
	device.PayAsync("rent", rent, func(client.Result) {})
	tr.eventually("the order waits", func() (waits bool) {
		for _, note := range tr.inbox(tr.home(key), 0) {
			waits = waits || note.Kind == client.KindOrder
		}
		return waits
	})
	device.Crash()
	tr.send(usd(key, 100))
	desk := tr.writer(tr.client, key, client.WriterOptions{Account: tr.add(key)})
	try.OK(t, desk.Receive(t.Context()))
	expect(t, result(desk.Pay(t.Context(), "rent", rent)), client.InDoubt)
	tr.expectBalance(key, 100)
}
