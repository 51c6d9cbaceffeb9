package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
)

// A payment to a bank waits for a read of the roster, and after a second lets the others pass.
func TestADeskPaysItsBankThoughEveryAnswerIsLate(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	bank, cent := client.GenerateKey(), usd(tr.desks[1], 1)
	tr.nameBank(bank)
	desk := tr.open(tr.connect(client.Options{Timeout: time.Minute}), tr.desks[0], client.WriterOptions{})
	expect(t, result(desk.Pay(t.Context(), "", cent)), client.Saved)

	tr.Freeze(0, 1, 2, 3, 4)
	defer tr.Thaw(0, 1, 2, 3, 4)
	payout := make(chan client.Result, 1)
	desk.PayAsync("", usd(bank, 5), func(r client.Result) { payout <- r })
	for stalls := 0; len(payout) == 0; stalls++ {
		if stalls == 5 {
			t.Fatal("the payout still waits, though the others are saved")
		}
		time.Sleep(1600 * time.Millisecond) // the rest of its pause, and then that second
		desk.PayAsync("", cent, func(client.Result) {})
		time.Sleep(20 * time.Millisecond)
		tr.Thaw(0, 1, 2, 3, 4)
		for range 2 {
			expect(t, result(desk.Pay(t.Context(), "", cent)), client.Saved)
		}
		tr.Freeze(0, 1, 2, 3, 4)
	}
	expect(t, <-payout, client.Saved)
}

func TestAWaitForTheRosterClosesNoID(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	bank := client.GenerateKey()
	tr.nameBank(bank)
	desk := tr.open(tr.connect(client.Options{Timeout: 3 * time.Second}), tr.desks[0], client.WriterOptions{})
	settle := func(id string) (r client.Result) {
		tr.eventually("the payment has an outcome", func() bool {
			r = result(desk.Pay(t.Context(), id, usd(bank, 5)))
			return r.Outcome != client.InDoubt
		})
		return r
	}
	expect(t, settle("first"), client.Saved)
	tr.Freeze(0, 1, 2, 3, 4)
	late := result(desk.Pay(t.Context(), "late", usd(bank, 5)))
	tr.Thaw(0, 1, 2, 3, 4)
	expect(t, late, client.InDoubt)
	expect(t, settle("late"), client.Saved)
}
