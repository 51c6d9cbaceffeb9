package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAHandOverThatHasBegunIsNeverCalledRefused(t *testing.T) {
	tr := newTreasury(newWorld(t), 3)
	desk, heir := tr.desks[0], tr.desks[1]
	tr.pay(desk, usd(client.GenerateKey(), 10))
	var begun atomic.Uint64
	writer := tr.open(tr.client, desk, client.WriterOptions{OnCommit: func(e *client.Event) {
		if first := begun.Load(); first != 0 && e.Number == first+2 { // it has said that it is leaving, and sent its first records
			tr.abandon(heir)
			time.Sleep(3 * time.Second) // so that the writer hears of it before it pays
		}
	}})
	try.OK(t, writer.Claim(t.Context()))
	begun.Store(writer.State().Number)
	err := writer.HandOver(t.Context(), heir.Address())
	try.OK(t, writer.Close())
	if err != nil && !errors.Is(err, client.ErrInDoubt) || errors.Is(err, client.ErrRefused) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnInterruptedHandOverSaysThatTheDeskIsLeaving(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, heir := tr.desks[0], tr.desks[1]
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	writer := tr.open(tr.client, desk, client.WriterOptions{OnSign: func(*client.Event) { interrupt() }})
	err := writer.HandOver(ctx, heir.Address())
	try.OK(t, writer.Close())
	if !errors.Is(err, client.ErrInDoubt) || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "hand over again") {
		t.Errorf("it ended with %v", err)
	}
	tr.succeed(desk, heir)
	tr.expectBalance(heir, 2*deposit)
}
