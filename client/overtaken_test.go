package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnAdviceThatIsClearedAfterLaterOnesIsNoAdjustment(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, p := tr.paidWallet(100), usd(tr.desks[0], 1)
	phone := tr.device(wallet)
	for range client.ClearAt { // which clears only their verdicts
		expect(t, result(phone.Pay(t.Context(), phone.NewID(p), p)), client.Saved)
	}
	tr.eventually("the clearing", func() bool { return try.Value(tr.client.Head(t.Context(), wallet, wallet.Address())).Number > 0 })
	try.OK(t, phone.Close())

	expectReceived := func(want uint64) {
		t.Helper()
		var received uint64
		for _, posting := range try.All(tr.client.Postings(t.Context(), wallet, 0, 0)) {
			if len(posting.Adjusted) > 0 {
				t.Errorf("transition %d adjusts %v", posting.Number, posting.Adjusted)
			}
			for _, m := range posting.Movements {
				if m.Kind == client.MovementReceived {
					received += m.Amount
				}
			}
		}
		if received != want {
			t.Errorf("the chain has received %d, want %d", received, want)
		}
	}
	expectReceived(0)
	tr.receiveAll(wallet)
	expectReceived(100)
}
