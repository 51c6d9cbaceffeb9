package client_test

import (
	"context"
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// follow has a writer follow its mailbox, and checks at the test's end that nothing but that has ended it.
func (w *world) follow(writer *client.Writer) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- writer.Follow(ctx) }()
	w.t.Cleanup(func() {
		stop()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			w.t.Errorf("Follow ended with %v", err)
		}
	})
}

func TestReceiveWorksWhileFollowRuns(t *testing.T) {
	w, key := newWorld(t), client.GenerateKey()
	writer := w.writer(w.client, key, client.WriterOptions{})
	holds := func(amount uint64) bool { return writer.State().Balances.Of("USD").Equals64(amount) }
	w.follow(writer)
	for round := range uint64(10) {
		w.send(usd(key, 1))
		results := make(chan error)
		for range 3 {
			go func() { results <- writer.Receive(t.Context()) }()
		}
		try.OK(t, errors.Join(<-results, <-results, <-results))
		if !holds(2*round + 1) {
			t.Fatalf("round %d: Receive returned with %v", round, writer.State())
		}
		w.send(usd(key, 1))
		w.eventually("Follow goes on", func() bool { return holds(2*round + 2) })
	}
	if err := writer.Follow(t.Context()); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a second Follow returned %v", err)
	}
}

func TestADeskHandsOverWhileFollowRuns(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	leaver, heir, payer := tr.desks[0], tr.desks[1], tr.desks[2]
	writer := tr.open(tr.client, leaver, client.WriterOptions{})
	tr.follow(writer)
	tr.pay(payer, usd(leaver, 10))
	tr.eventually("it follows", func() bool { return writer.State().Balances.Of("USD").Equals64(deposit + 10) })
	try.OK(t, writer.HandOver(t.Context(), heir.Address()))

	tr.pay(payer, usd(leaver, 20))
	tr.inbox(leaver, 1)
	tr.receive(heir, 1)
	try.OK(t, tr.leave(leaver, tr.desks...))
	tr.receive(payer, 1) // so Follow left it alone
	tr.expectBalance(payer, deposit-10)
	tr.expectBalance(heir, 2*deposit+10)
}
