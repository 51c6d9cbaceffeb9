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
