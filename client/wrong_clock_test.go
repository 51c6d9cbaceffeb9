package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADailyLimitIsRightAgainOnceTheClockIs(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	wallet, limits := tr.paidWallet(500), []client.Limit{{Asset: "USD", Payment: 100, Day: 100}}
	try.OK(t, tr.client.SetControls(t.Context(), tr.home(wallet), wallet.Address(), client.Controls{Limits: limits}))

	var today atomic.Int64
	options, noon := patient, time.Now().Truncate(24*time.Hour).Add(12*time.Hour)
	options.Now = func() time.Time { return noon.Add(time.Duration(today.Load()) * 24 * time.Hour) }
	c := tr.connect(options)
	host, desk := tr.open(c, tr.home(wallet), client.WriterOptions{}), tr.open(c, tr.desks[0], client.WriterOptions{})
	try.OK(t, host.Claim(t.Context()))
	go func() { _ = host.Follow(t.Context()) }() // a teller that stops fails the payments
	try.OK(t, desk.SetLimits(limits))
	payers := map[string]*client.Writer{"desk": desk, "wallet": tr.open(c, wallet, client.WriterOptions{})}
	for i, step := range []struct {
		day    int64
		amount uint64
		want   client.Outcome
	}{
		{0, 30, client.Saved},
		{30, 60, client.Saved}, // by a fast clock
		{0, 11, client.Refused},
		{0, 10, client.Saved},
		{1, 99, client.Saved},
		{-8, 2, client.Refused}, // by a slow one
		{-8, 1, client.Saved},
		{1, 2, client.Refused},
		{2, 100, client.Saved},
	} {
		today.Store(step.day)
		for name, payer := range payers {
			if got := result(payer.Pay(t.Context(), client.NewPayID(), usd(tr.desks[1], step.amount))); got.Outcome != step.want {
				t.Errorf("step %d: the %s's payment is %v: %v", i, name, got.Outcome, got.Err)
			}
		}
	}
}
