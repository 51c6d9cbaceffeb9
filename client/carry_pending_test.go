package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The wallet has 5 of its own. The first release was stopped while it collected 395, and that folder is next used
// after the carry-over.
func TestACollectionThatTheFirstReleaseLeftOpenCountsOnce(t *testing.T) {
	for name, sent := range map[string]bool{"it was never sent": false, "its answer was lost": true} {
		t.Run(name, func(t *testing.T) {
			tr, own := newBareTreasury(newWorld(t), 2), client.WriterOptions{State: t.TempDir()}
			desk, wallet := tr.desks[0], tr.funded(5)
			tr.payAsEarlier(untagged, "", desk, wallet, 395, client.Route{})
			note := tr.inbox(wallet, 1)[0]
			killed := tr.open(tr.client, wallet, own)
			try.OK(t, killed.Claim(t.Context()))
			run := try.Value(killed.WaitingRuns(t.Context()))[0]
			var after client.Balances
			x := tr.signAsEarlier(wallet, func(x *format.Transition, change *ledger.Change) {
				try.OK(t, change.Balances.Credit("USD", 395))
				x.Consumed, after = []format.NoteID{note.ID}, change.Balances
				x.Sources = []format.Source{{Position: run.Position, Count: 1}}
			})
			credited := client.Incoming{ID: note.ID, From: note.From, Stamp: note.Stamp, Asset: "USD", Amount: 395}
			try.OK(t, killed.LeaveCollection(x, credited, after), killed.Close())
			debt := client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: 395, Uncollected: 395}
			if sent {
				try.OK(t, tr.client.Submit(t.Context(), wallet, x))
				debt.Uncollected = 0
			}

			tr.addTellers()
			writer, results := tr.open(tr.client, desk, client.WriterOptions{}), make(chan client.Result, 1)
			writer.CarryOver(debt, func(r client.Result) { results <- r })
			expect(t, <-results, client.Saved)
			try.OK(t, writer.Close())
			tr.expectAccount(wallet, 395, desk)
			tr.eventually("the desk's message", func() bool {
				return slices.ContainsFunc(try.All(tr.client.Inbox(t.Context(), wallet)), func(n client.Incoming) bool {
					return n.From == desk.Address() && n.Amount == 0
				})
			})

			writer = tr.open(tr.client, wallet, own)
			try.OK(t, writer.Receive(t.Context()), writer.Close())
			tr.expectBalance(wallet, 5+395)
		})
	}
}
