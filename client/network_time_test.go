package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// machineIsAhead sets the operators' clocks back, which is the same to all that runs on this machine.
func machineIsAhead(by time.Duration) func(*node.Config) {
	return func(c *node.Config) { c.WallClock = func() time.Time { return time.Now().Add(-by) } }
}

// expectDatedBetween checks the dates of a key's whole chain.
func (w *world) expectDatedBetween(key client.Key, from, to time.Time) {
	w.t.Helper()
	ctx, head := w.t.Context(), w.head(key)
	before, by := try.Value(w.client.CutAt(ctx, key, from, head)), try.Value(w.client.CutAt(ctx, key, to, head))
	if head == 0 || before.Number != 0 || by.Number != head {
		w.t.Errorf("of %d transitions, %d are dated too early and %d too late", head, before.Number, head-by.Number)
	}
}

func TestAMachinesWrongClockDatesNoRowAndExpiresNoOrder(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"fast": 8 * 24 * time.Hour, "slow": -8 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t, withWeb, machineIsAhead(ahead)), 1)
			wallet, toDesk, began := tr.paidWallet(100), usd(tr.desks[0], 1), time.Now().Add(-ahead)
			// Each client is new, and so has heard no node when it is asked to pay.
			cold := tr.open(tr.connect(patient), wallet, client.WriterOptions{})
			expect(t, result(cold.Pay(t.Context(), cold.NewID(toDesk), toDesk)), client.Saved)
			tr.newDevice().call("pay", wallet, "tea", toDesk)

			lone, saved := tr.distrustful().funded(10), new(client.Memory)
			for _, id := range []string{"May", "June"} { // the second could be signed on the saved head
				visit := tr.open(tr.distrustful().connect(patient), lone, client.WriterOptions{Memory: saved})
				expect(t, result(visit.Pay(t.Context(), id, toDesk)), client.Saved)
				try.OK(t, visit.Close())
			}
			tr.distrustful().newDevice().call("pay", lone, "July", toDesk)

			for _, key := range []client.Key{tr.desks[0], tr.home(wallet), lone} {
				tr.expectDatedBetween(key, began.Add(-time.Hour), began.Add(time.Hour))
			}
		})
	}
}
