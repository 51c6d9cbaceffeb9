package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// request has the second desk ask for 30, by a client's clock.
func (tr *treasury) request(c *client.Client, reference string) *client.Request {
	till := tr.open(c, tr.desks[1], client.WriterOptions{})
	made := try.Value(till.NewRequest(tr.t.Context(), client.RequestTerms{Asset: "USD", Amount: 30, Reference: reference}, time.Hour))
	return try.Value(client.ParseRequest(tr.Network, made.Link("https://relay.example/wallet/")))
}

func (tr *treasury) payRequest(wallet client.Key, r *client.Request) client.Result {
	_, paid, _ := tr.device(wallet).PayRequest(tr.t.Context(), r)
	return paid
}

func TestDevicesThatRacePayARequestOnceEvenAfterARefusal(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	wallet, r := tr.paidWallet(20), tr.request(tr.client, "lamp")
	expect(t, tr.payRequest(wallet, r), client.Refused, client.ErrOverdraft)
	tr.pay(tr.desks[0], usd(wallet, 100))
	tr.awaitUSD(wallet, 120)
	var results [4]client.Result
	var devices sync.WaitGroup
	for i := range results {
		device := tr.device(wallet)
		devices.Go(func() { _, results[i], _ = device.PayRequest(t.Context(), r) })
	}
	devices.Wait()
	for _, paid := range results {
		expect(t, paid, client.Saved)
	}
	tr.awaitUSD(wallet, 90)
	expect(t, tr.payRequest(tr.desks[0], r), client.Refused, client.ErrInvalid)
}

func TestATellerRefusesARequestThatHasExpired(t *testing.T) {
	tr, earlier := newTreasury(newWorld(t), 2), patient
	earlier.Now = func() time.Time { return time.Now().Add(-time.Hour - time.Second) }
	wallet := tr.paidWallet(100)
	expect(t, tr.payRequest(wallet, tr.request(tr.connect(earlier), "lamp")), client.Refused, slip.Expired)
	expect(t, tr.payRequest(wallet, tr.request(tr.client, "lamp")), client.Saved)
	tr.awaitUSD(wallet, 70)
}

func TestASaleAndItsRefundsHoldFromTheKeyAlone(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	shop, first, second, r := tr.desks[1], tr.paidWallet(100), tr.paidWallet(100), tr.request(tr.client, "lamp")
	takeOver := func(work func(*client.Writer)) { // each finds all that went before only in the archive
		t.Helper()
		try.OK(t, tr.client.Archive(t.Context(), shop))
		standby := tr.skipper(shop, "")
		work(standby)
		if standby.Gap() == 0 {
			t.Error("the standby read the whole chain")
		}
		try.OK(t, standby.Close())
	}
	collect := func(standby *client.Writer) {
		tr.inbox(shop, 1)
		try.OK(t, standby.Receive(t.Context()))
	}

	expect(t, result(tr.device(second).Pay(t.Context(), "", withMemo(usd(shop, 30), "lamp"))), client.Saved)
	takeOver(collect)
	takeOver(func(w *client.Writer) { // the memo alone pays no request
		expect(t, result(w.Refund(t.Context(), "scratch", "lamp", 1)), client.Refused, client.ErrNotPaid)
	})
	for _, wallet := range []client.Key{first, second} {
		expect(t, tr.payRequest(wallet, r), client.Saved)
		takeOver(collect)
	}
	tr.awaitUSD(second, 70)

	for range 2 {
		takeOver(func(w *client.Writer) { expect(t, result(w.Refund(t.Context(), "scratch", "lamp", 10)), client.Saved) })
	}
	takeOver(func(w *client.Writer) { // as after a crash, when only the draft can search
		expect(t, result(w.Pay(t.Context(), client.RefundID("all"), withMemo(usd(first, 21), "Refund of lamp"))), client.Refused, client.ErrOverRefund)
	})
	takeOver(func(w *client.Writer) {
		var clerks sync.WaitGroup
		for i := range 8 {
			clerks.Go(func() {
				if _, err := w.Refund(t.Context(), fmt.Sprint("part ", i), "lamp", 6); err != nil && !errors.Is(err, client.ErrOverRefund) {
					t.Error(err)
				}
			})
		}
		clerks.Wait()
	})
	takeOver(func(w *client.Writer) {
		if sale := try.Value(w.Sale(t.Context(), "lamp")); sale.Payer != first.Address() || sale.Amount != 30 || sale.Refunded != 28 {
			t.Errorf("got %+v", sale)
		}
	})
	tr.awaitUSD(first, 98)
}
