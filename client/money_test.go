package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnUncreditedPaymentGoesBackToItsPayer(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk, outsider := tr.desks[0], tr.funded(70)
	paid := try.Value(tr.open(tr.client, outsider, client.WriterOptions{}).Pay(t.Context(), "bill", ownUSD(desk, 70)))
	tr.expectBalance(outsider, 0)

	turnedDown := tr.receive(desk, 1)[0]
	if !turnedDown.Returned || turnedDown.Discarded == "" {
		t.Fatalf("the desk saw %+v", turnedDown)
	}
	back := tr.receive(outsider, 1)[0]
	if back.Discarded != "" || back.Returns.Note != paid.NoteID || back.Ref != paid.Ref || string(back.Memo) != turnedDown.Discarded {
		t.Fatalf("the payer saw %+v", back)
	}
	tr.expectBalance(desk, deposit)
	tr.expectBalance(outsider, 70)
}

func TestWhatAcceptChangesDoesNotSpoilAReturn(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	tr.pay(tr.desks[0], usd(tr.desks[1], 70))
	tr.receiveWith(tr.desks[1], client.WriterOptions{Accept: func(n *client.Incoming) bool {
		*n = client.Incoming{Discarded: "no such order"}
		return false
	}}, 1)
	back := tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)[0]
	if string(back.Memo) != "no such order" {
		t.Errorf("the reason is %q", back.Memo)
	}
	tr.expectBalance(tr.desks[0], deposit)
}

func TestAStandbyCreditsWhomTheDeskDid(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, newBank := tr.desks[0], client.GenerateKey()
	tr.sendFrom(tr.bank, usd(desk, 1))
	tr.sendFrom(newBank, usd(desk, 20))
	tr.receive(desk, 2)
	tr.expectBalance(desk, deposit+1)

	// A policy is recorded even if no note comes. A colleague's direct note is never money.
	changed := tr.open(tr.client, desk, client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{newBank.Address(), tr.desks[1].Address()}}})
	try.OK(t, changed.Claim(t.Context()))
	changed.Crash()
	tr.sendFrom(tr.bank, usd(desk, 300))
	tr.sendFrom(newBank, usd(desk, 4000))
	tr.sendFrom(tr.desks[1], usd(desk, 50000))
	tr.receive(desk, 3)
	tr.expectBalance(desk, deposit+4001)
}

func TestAWalletCreditsOnlyWhatATrustedDeskPaid(t *testing.T) {
	w, wallet := newWorld(t), client.GenerateKey()
	w.send(client.Payment{To: wallet.Address(), Asset: "USD", Amount: 1000000, Memo: []byte("a prize")})
	if err := w.open(w.client, wallet, client.WriterOptions{}).Receive(t.Context()); !errors.Is(err, client.ErrNoPolicy) {
		t.Fatalf("with nobody named: %v", err)
	}
	tr := newTreasury(w, 1)
	tr.pay(tr.funded(70), ownUSD(wallet, 70))
	tr.sendFrom(tr.desks[0], usd(wallet, 800))
	tr.pay(tr.desks[0], usd(wallet, 5))
	if !slices.ContainsFunc(tr.receive(wallet, 4), func(n client.Incoming) bool { return string(n.Memo) == "a prize" }) {
		t.Error("the stranger's message was lost")
	}
	tr.expectBalance(wallet, 5)
}

func TestJunkAssetsBlockNoRealOne(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	var junk []client.Note
	for i := range ledger.MaxOpenAssets + 1 {
		junk = append(junk, client.Opaque(tr.Network, wallet.Address(), fmt.Append(nil, "JUNK", i)))
	}
	for batch := range slices.Chunk(junk, 1024) {
		for _, r := range tr.client.SendNotes(t.Context(), batch...) {
			expect(t, r, client.Saved)
		}
	}
	tr.receiveWith(wallet, client.WriterOptions{Opaque: true, Accept: func(n *client.Incoming) bool {
		n.Asset, n.Amount = string(n.Memo), 1
		return true
	}}, len(junk))
	tr.pay(tr.desks[0], usd(wallet, 900))
	tr.sendFrom(tr.bank, usd(wallet, 9))
	tr.receiveWith(wallet, client.WriterOptions{Credit: &client.Policy{Anyone: true, Senders: []client.Address{tr.bank.Address()}}}, 2)
	tr.expectBalance(wallet, 909)
	if assets := len(try.Value(tr.client.OwnBalances(t.Context(), wallet))); assets != ledger.MaxOpenAssets+1 {
		t.Errorf("the wallet holds %d assets", assets)
	}
}

func TestMoreReturnsThanATransitionHolds(t *testing.T) {
	const count = 1500
	tr := newTreasury(newWorld(t), 1)
	outsider := tr.funded(count)
	payer := tr.writer(tr.client, outsider, client.WriterOptions{})
	results := make(chan client.Result, count)
	for i := range count {
		payer.PayAsync(fmt.Sprint(i), ownUSD(tr.desks[0], 1), func(r client.Result) { results <- r })
	}
	for range count {
		expect(t, <-results, client.Saved)
	}
	tr.receive(tr.desks[0], count)
	tr.receive(outsider, count)
	tr.expectBalance(outsider, count)
}

func TestAWalletSpendsAtAnyDeskWhatTheTreasuryPaidIt(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 3), client.GenerateKey()
	a, b, shop := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.pay(a, usd(wallet, 300))
	tr.pay(b, usd(wallet, 200))
	tr.awaitUSD(wallet, 500)

	tr.pay(wallet, usd(a, 10))
	tr.receive(a, 1)
	tr.expectBalance(a, deposit-290)

	order := usd(shop, 450)
	order.Memo = []byte("order 17")
	tr.pay(wallet, order)
	if sale := tr.receive(shop, 1)[0]; sale.Payer(tr.Network.Trusted...) != wallet.Address() || sale.Amount != 450 || string(sale.Memo) != "order 17" {
		t.Errorf("the shop saw %+v", sale)
	}
	tr.expectBalance(shop, deposit+450)
	tr.expectBalance(a, deposit-290)
	tr.expectBalance(b, deposit-200)
	tr.expectBalance(wallet, 40)
}

func TestAPurchaseThatComesBackIsAsGoodAsBefore(t *testing.T) {
	tr, wallet, friend := newTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	desk := tr.desks[0]
	tr.pay(desk, usd(wallet, 300))
	tr.awaitUSD(wallet, 300)
	tr.pay(wallet, usd(desk, 300))
	tr.expectBalance(wallet, 0)
	tr.receiveWith(desk, turnDown, 1)
	tr.awaitUSD(wallet, 300)

	tr.pay(wallet, usd(friend, 300))
	tr.awaitUSD(friend, 300)
	tr.pay(friend, usd(desk, 300))
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit)
}

func TestATreasuryWithoutTellersPaysOnlyDesksAndBanks(t *testing.T) {
	tr, newcomer := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	tr.pay(desk, usd(tr.desks[1], 1))
	tr.pay(desk, usd(tr.bank, 20))
	tr.receive(tr.desks[1], 1)
	tr.expectBalance(tr.desks[1], deposit+1)
	tr.refuses(desk, usd(client.GenerateKey(), 300), client.ErrNoTellers)

	tr.amend(func(r *client.Roster) { r.Joined = []client.Address{newcomer.Address()} }, tr.desks...)
	_, err := tr.open(tr.client, desk, client.WriterOptions{}).PayAll(t.Context(), "both", usd(tr.bank, 4), usd(newcomer, 4))
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "payment 2 of 2") || !strings.Contains(err.Error(), "has not joined") {
		t.Errorf("got %v", err)
	}
	tr.expectBalance(desk, deposit-21)
}

func TestADeskTurnsDownWhatItWasPaidBeforeItJoined(t *testing.T) {
	tr, newcomer := newTreasury(newWorld(t), 2), client.GenerateKey()
	account := tr.amend(func(r *client.Roster) { r.Joined = []client.Address{newcomer.Address()} }, tr.desks...)
	payer := tr.open(tr.client, tr.desks[0], client.WriterOptions{})
	early := try.Value(payer.Pay(t.Context(), "", usd(newcomer, 100)))
	tr.receiveWith(newcomer, client.WriterOptions{Account: account, Credit: &client.Policy{}}, 1)
	try.Value(payer.Pay(t.Context(), "", usd(newcomer, 7))) // the same writer must ask anew
	tr.inbox(tr.desks[0], 1)
	try.OK(t, payer.Receive(t.Context()))
	back := try.All(payer.Events(payer.State().Number - 1))[0].Received[0]
	if back.Discarded != "" || back.Returns.Note != early.NoteID || back.Reason != slip.PayeeIsDesk {
		t.Errorf("the payer saw %+v", back)
	}
	tr.expectBalance(tr.desks[0], deposit-7)
	tr.receive(newcomer, 2) // with the advice that the first was taken back
	tr.expectBalance(newcomer, 7)
}

func TestAWalletsKeysOutliveItsStateFolder(t *testing.T) {
	w := newWorld(t)
	wallet, bill := w.funded(1000), usd(client.GenerateKey(), 120)
	first := try.Value(w.writer(w.client, wallet, client.WriterOptions{}).Pay(t.Context(), "bill", bill))
	w.send(usd(wallet, 1))
	w.receiveWith(wallet, client.WriterOptions{Accept: client.AcceptAll}, 1)
	if again := try.Value(w.writer(w.client, wallet, client.WriterOptions{}).Pay(t.Context(), "bill", bill)); again.NoteID != first.NoteID {
		t.Errorf("paid %v, and then %v", first.NoteID, again.NoteID)
	}
	w.expectBalance(wallet, 881)
}

func TestABankCanSeeThatItsDepositWasNotCredited(t *testing.T) {
	tr, ctx, bank := newTreasury(newWorld(t), 1), t.Context(), client.GenerateKey()
	outbox := try.Value(tr.client.OpenOutbox(ctx, bank, ""))
	defer func() { try.OK(t, outbox.Close()) }()
	expect(t, result(outbox.Send(ctx, "deposit", usd(tr.desks[0], 5000))), client.Saved)
	tr.receive(tr.desks[0], 1)
	tr.eventually("the return", func() bool { return try.Value(outbox.Fate(ctx, "deposit")) == client.Returned })
	tr.receiveWith(bank, client.WriterOptions{Accept: client.AcceptAll}, 1)
	tr.expectBalance(bank, 0)
	tr.expectBalance(tr.desks[0], deposit)
}
