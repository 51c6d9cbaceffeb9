package client_test

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// junk puts so many messages of 200 KB in a mailbox.
func (w *world) junk(key client.Key, count int) {
	for range count {
		w.send(client.Payment{To: key.Address(), Memo: make([]byte, 200_000)})
	}
}

// hiddenWages returns a wallet with 10 in one treasury and 500 in a second, which the start of its mailbox does not show.
func hiddenWages(t *testing.T, behindJunk bool) (first, second *treasury, wallet client.Key) {
	w := newWorld(t, withWeb)
	second, first = found(w, 1, 1), found(w, 1, 1)
	old := try.Value(client.New(new(*w.Network), w.Token, patient))
	defer old.Close()
	w.Network.Trusted = append(w.Network.Trusted, second.account.ID(w.Network))
	wallet, notes := first.paidWallet(10), 2
	if behindJunk {
		w.junk(wallet, 15)
		notes += 15
	}
	w.pay(second.desks[0], usd(wallet, 500))
	w.inbox(wallet, notes)
	if !behindJunk {
		try.OK(t, w.open(old, wallet, client.WriterOptions{}).Receive(t.Context()))
	}
	return first, second, wallet
}

func TestAnIDIsBoundToTheSourceThatHasTheMoney(t *testing.T) {
	for _, behindJunk := range []bool{true, false} {
		tr, _, wallet := hiddenWages(t, behindJunk)
		rent := usd(client.GenerateKey(), 200)
		var paid client.Result
		tr.eventually("an outcome", func() bool { // a teller may be too slow for one inquiry
			paid, _ = tr.device(wallet).Pay(t.Context(), "rent", rent)
			return paid.Outcome != client.InDoubt
		})
		expect(t, paid, client.Saved)
	}
}

func TestNoIDIsBoundWhileASilentTellerMayHaveTheMoney(t *testing.T) {
	first, second, wallet := hiddenWages(t, false)
	tea, rent := usd(client.GenerateKey(), 10), usd(client.GenerateKey(), 200)
	try.OK(t, second.tellerWriters[0].Close())
	for range 2 { // the repeat finds too little for it, and needs no choice
		expect(t, result(first.device(wallet).Pay(t.Context(), "tea", tea)), client.Saved)
	}
	expect(t, result(first.device(wallet).Pay(t.Context(), "rent", rent)), client.InDoubt, client.ErrTellerSilent)
	second.runTeller(second.tellers[0], client.WriterOptions{})
	first.awaitUSD(wallet, 500)
	expect(t, result(first.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}

func TestAReplacedDeskDoesNotOmitItsStandbysRefund(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	expect(t, tr.payRequest(tr.paidWallet(100), tr.request(tr.client, "lamp")), client.Saved)
	tr.inbox(tr.desks[1], 1)
	replaced, standby := tr.device(tr.desks[1]), tr.device(tr.desks[1])
	try.OK(t, replaced.Receive(t.Context()))
	expect(t, result(standby.Refund(t.Context(), "back", "lamp", 5)), client.Saved)
	if sale, err := replaced.Sale(t.Context(), "lamp"); err == nil && sale.Refunded != 5 {
		t.Errorf("it says %+v", sale)
	}
	if _, err := standby.NewRequest(t.Context(), client.RequestTerms{Asset: "USD", Amount: 30, Reference: "lamp"}, time.Hour); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a new request for the paid reference got %v", err)
	}
}

func TestTypeScriptDecidesNothingByTheStartOfAMailbox(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 2)
	wallet, lamp, link := tr.paidWallet(20), usd(tr.desks[0], 7), tr.request(tr.client, "vase").Link("")
	tr.junk(wallet, 2)
	if poor := tr.newDevice().ask("payRequest", wallet, link, lamp); poor.Outcome != "refused" {
		t.Fatalf("with too little it says %+v", poor)
	}
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 120)
	for range 2 {
		tr.newDevice().call("payRequest", wallet, link, lamp)
	}
	if again := tr.newDevice().ask("payUnlessPaid", wallet, "lamp", lamp); again.Rejected == "" {
		t.Errorf("after another device has paid it says %+v", again)
	}
}

func TestTypeScriptAsksTheTellersBeforeItBindsAnID(t *testing.T) {
	tr, _, wallet := hiddenWages(t, false)
	phone, rent := tr.newDevice(), usd(client.GenerateKey(), 200)
	tr.eventually("an outcome", func() bool { return phone.ask("pay", wallet, "rent", rent).Outcome != "in_doubt" })
	phone.call("pay", wallet, "rent", rent)
}

func TestNoIDIsBoundWhileWagesWaitForASilentTeller(t *testing.T) {
	w, rent := newWorld(t, withWeb), usd(client.GenerateKey(), 200)
	second, first := found(w, 1, 1), found(w, 1, 1)
	w.Network.Trusted = append(w.Network.Trusted, second.account.ID(w.Network))
	wallet := first.paidWallet(10)
	try.OK(t, second.tellerWriters[0].Close())
	w.pay(second.desks[0], usd(wallet, 500))
	expect(t, result(first.device(wallet).Pay(t.Context(), "rent", rent)), client.InDoubt, client.ErrTellerSilent)
	if answer := w.newDevice().ask("pay", wallet, "rent", rent); answer.Outcome != "in_doubt" {
		t.Errorf("TypeScript says %+v", answer)
	}
	second.runTeller(second.tellers[0], client.WriterOptions{})
	w.awaitUSD(wallet, 510)
	expect(t, result(first.device(wallet).Pay(t.Context(), "rent", rent)), client.Saved)
}
