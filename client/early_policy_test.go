package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterCreditsTheSendersThatWereListedBeforeItsFirstNote(t *testing.T) {
	w := newWorld(t)
	for _, trusted := range [][]client.Hash{nil, {{1}}} {
		w.Network.Trusted = trusted
		wallet, bank := client.GenerateKey(), client.GenerateKey()
		deposit := func(amount uint64) {
			expect(t, w.client.SendNotes(t.Context(), try.Value(client.Seal(w.Network, bank, usd(wallet, amount))))[0], client.Saved)
			w.receive(wallet, 1)
		}
		try.OK(t, w.client.SetEarlyPolicy(t.Context(), wallet, &client.Policy{Senders: []client.Address{bank.Address()}}))
		deposit(50)
		w.expectBalance(wallet, 50)
		w.list(wallet)
		deposit(7)
		w.expectBalance(wallet, 50)
	}
}

func TestAnEarlyListCreditsNoReplacedKey(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	stolen := tr.desks[0]
	try.OK(t, tr.client.SetEarlyPolicy(t.Context(), wallet, &client.Policy{Senders: []client.Address{stolen.Address()}}))
	try.Value(tr.client.Recover(t.Context(), tr.protect(stolen)))
	tr.sendFrom(stolen, usd(wallet, 20))
	tr.receive(wallet, 1)
	tr.expectBalance(wallet, 0)
}

func TestAnEarlyPolicyDoesNotWaitForRoom(t *testing.T) {
	var disks testnet.FillingDisks
	w := newWorld(t, disks.Fit)
	disks.Fill(t.Context(), w.client)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := w.connect(client.Options{Timeout: time.Hour}).SetEarlyPolicy(ctx, client.GenerateKey(), &client.Policy{Anyone: true})
	if problem, declined := errors.AsType[*wire.Problem](err); !declined || problem.Reason != wire.DiskFull || ctx.Err() != nil {
		t.Errorf("it ends with %v", err)
	}
}
