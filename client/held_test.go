package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/output"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAFullPayerBlocksNoMailboxAndLosesNothing(t *testing.T) {
	const count = output.MaxBlocked + 50
	tr := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 256 << 10 }), 1)
	desk, payer := tr.desks[0], tr.funded(10*count)
	for size := 16 << 10; size >= 16; size /= 2 {
		tr.fillMailbox(payer, size)
	}
	// Operators take returns for a full mailbox only until they see that so many wait.
	held := 0
	for round := 0; held == 0; round++ {
		if round == 10 {
			t.Fatal("the operators never refused a return")
		}
		writer := tr.writer(tr.client, payer, client.WriterOptions{})
		results := make(chan client.Result, count)
		for range count {
			writer.PayAsync("", ownUSD(desk, 1), func(r client.Result) { results <- r })
		}
		for range count {
			expect(t, <-results, client.Saved)
		}
		tr.receiveWith(desk, client.WriterOptions{OnCommit: func(e *client.Event) { held += len(e.Received) - len(e.Relayed) }}, count)
	}
	if waiting := try.All(tr.client.Inbox(t.Context(), desk)); len(waiting) > 0 {
		t.Fatalf("%d notes were left in the desk's mailbox", len(waiting))
	}
	if !tr.owes(desk) {
		t.Error("the desk could leave its account with the returns that it holds")
	}
	// The payer makes room, and a standby with the key alone sends what was held.
	tr.eventually("every return", func() bool {
		tr.receive(desk, 0)
		tr.receive(payer, 0)
		return try.Value(tr.client.Balance(t.Context(), payer)).Balances.Of("USD").Equals64(10 * count)
	})
	tr.expectBalance(desk, deposit)
	if tr.owes(desk) {
		t.Error("the desk still owes, after every return")
	}
}

func (w *world) owes(desk client.Key) bool {
	reader := w.open(w.client, desk, client.WriterOptions{})
	try.Value(reader.Prepare(w.t.Context()))
	return try.Value(reader.Owes())
}

func TestLowDisksGetSmallTransitions(t *testing.T) {
	const assets, payments = 2500, 400
	var disks testnet.FillingDisks
	tr := newTreasury(newWorld(t, disks.Fit), 1)
	desk, outsider := tr.desks[0], client.GenerateKey()
	var notes []client.Note
	for i := range assets {
		notes = append(notes, try.Value(client.Seal(tr.Network, tr.bank, client.Payment{To: desk.Address(), Asset: fmt.Sprintf("%032d", i), Amount: 1})))
	}
	for _, r := range tr.client.SendNotes(t.Context(), notes...) {
		expect(t, r, client.Saved)
	}
	tr.forge(outsider, slices.Repeat([]forgery{{to: desk.Address(), amount: 1}}, payments)...)
	tr.inbox(desk, assets+payments)
	disks.Fill(t.Context(), tr.client)
	tr.receive(desk, assets+payments)
	if held := len(try.Value(tr.client.Balance(t.Context(), desk)).Balances); held != assets+1 {
		t.Errorf("the desk holds %d assets", held)
	}
	disks.Empty()
	tr.eventually("every return", func() bool {
		tr.receive(desk, 0)
		return len(try.All(tr.client.Inbox(t.Context(), outsider))) == payments
	})
}

// The desk has not said that it is leaving, so these nodes decline its return as an earlier release's would a leaver's.
func TestADeskThatHoldsAReturnHandsNothingOver(t *testing.T) {
	tr := newTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 2)
	desk, heir, stranger := tr.desks[0], tr.desks[1], tr.funded(70)
	tr.clog(desk, stranger)
	tr.pay(stranger, ownUSD(desk, 70))
	tr.inbox(desk, 1)
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(t, writer.Receive(t.Context()))
	if err := client.CheckMayBegin(writer, t.Context(), heir.Address()); !errors.Is(err, client.ErrStranded) {
		t.Fatalf("the check ended with %v", err)
	}
}
