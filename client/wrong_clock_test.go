package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// withClock gives the operators a clock that starts at noon of a day long past. The test turns the days.
func withClock(days *atomic.Int64) func(*node.Config) {
	began, noon := time.Now(), time.Date(2020, 3, 2, 12, 0, 0, 0, time.UTC)
	return func(c *node.Config) {
		c.WallClock = func() time.Time { return noon.AddDate(0, 0, int(days.Load())).Add(time.Since(began)) }
	}
}

// awaitDay waits until every operator tells that day.
func (w *world) awaitDay(days int) {
	w.t.Helper()
	for operator := range w.Network.Operators {
		w.eventually("the operators' day turns", func() bool {
			c := w.connect(patient, operator)
			defer c.Close()
			return try.Value(c.Now(w.t.Context())).UTC().Day() == 2+days
		})
	}
}

func TestADailyLimitGoesByTheNetworksDays(t *testing.T) {
	var days atomic.Int64
	tr := newTreasury(newWorld(t, withClock(&days)), 2)
	limits := []client.Limit{{Asset: "USD", Payment: 100, Day: 100}}
	wallet := tr.paidWallet(500)
	try.OK(t, tr.client.SetControls(t.Context(), tr.home(wallet), wallet.Address(), client.Controls{Limits: limits}))
	for day := range 2 { // on this machine both are one day
		days.Store(int64(day))
		tr.awaitDay(day)
		c := tr.connect(patient)
		host, desk := tr.open(c, tr.home(wallet), client.WriterOptions{}), tr.open(c, tr.desks[0], client.WriterOptions{})
		try.OK(t, host.Claim(t.Context()), desk.SetLimits(limits))
		go func() { _ = host.Follow(t.Context()) }() // a teller that stops fails the payments
		for _, payer := range []*client.Writer{desk, tr.open(c, wallet, client.WriterOptions{})} {
			expect(t, result(payer.Pay(t.Context(), client.NewPayID(), usd(tr.desks[1], 100))), client.Saved)
			expect(t, result(payer.Pay(t.Context(), client.NewPayID(), usd(tr.desks[1], 1))), client.Refused)
			try.OK(t, payer.Close())
		}
	}
}

func TestARunningClientFollowsTheNetworksTime(t *testing.T) {
	var days atomic.Int64
	w := newWorld(t, withClock(&days))
	w.awaitDay(0)
	key := w.funded(1)
	days.Store(1)
	w.eventually("the client is told the new day", func() bool {
		w.head(key)
		return try.Value(w.client.Now(t.Context())).UTC().Day() == 3
	})
}

func TestARunningMemberEndsEachDay(t *testing.T) {
	var days atomic.Int64
	tr := newTreasury(newWorld(t, withClock(&days)), 1)
	teller := tr.home(tr.paidWallet(1))
	passed := func(day int) bool {
		midnight := time.Date(2020, 3, 2+day, 0, 0, 0, 0, time.UTC)
		return try.Value(tr.client.HasPassed(t.Context(), teller, midnight, tr.head(teller)))
	}
	if passed(1) {
		t.Fatal("the day has ended at noon")
	}
	tr.eventually("the idle teller has ended a day", func() bool {
		if now := try.Value(tr.client.Now(t.Context())); now.UTC().Day() == 2+int(days.Load()) && days.Load() < 20 {
			days.Add(1) // it may have begun to watch the time only since the last
		}
		return passed(1)
	})
}
