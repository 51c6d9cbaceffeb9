package client_test

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// atNoon returns a client whose clock stands still, so that no test meets a midnight.
func (w *world) atNoon(day time.Time) *client.Client {
	options := patient
	options.Now = func() time.Time { return day.Truncate(24 * time.Hour).Add(12 * time.Hour) }
	return w.connect(options)
}

func TestAWalletsControlsHoldAtAStandbyWithOnlyTheKey(t *testing.T) {
	tr, today := newTreasury(newWorld(t), 2), time.Now()
	wallet := tr.paidWallet(100)
	home := tr.home(wallet)
	takeOver := func(daysAgo int) {
		try.OK(t, tr.client.Archive(t.Context(), home))
		standby := tr.open(tr.atNoon(today.AddDate(0, 0, -daysAgo)), home, client.WriterOptions{})
		try.OK(t, standby.Claim(t.Context()))
		go func() { _ = standby.Follow(t.Context()) }() // the next fences it
	}
	pay := func(amount uint64) client.Result {
		return result(tr.device(wallet).Pay(t.Context(), "", usd(tr.desks[1], amount)))
	}
	limits := []client.Limit{{Asset: "USD", Payment: 20, Day: 30}}
	try.OK(t, tr.client.SetControls(t.Context(), home, wallet.Address(), client.Controls{Frozen: true, Limits: limits}))
	takeOver(2)
	if err := tr.client.SetControls(t.Context(), home, wallet.Address(), client.Controls{}); !errors.Is(err, slip.ControlsChanged) {
		t.Errorf("a thaw that did not know of the freeze: %v", err)
	}
	expect(t, pay(1), client.Refused, slip.Frozen)
	tr.pay(tr.desks[0], usd(wallet, 5))
	tr.awaitUSD(wallet, 105)

	controls := try.Value(tr.client.Controls(t.Context(), home, wallet.Address()))
	controls.Frozen = false
	try.OK(t, tr.client.SetControls(t.Context(), home, wallet.Address(), controls))
	expect(t, pay(21), client.Refused, slip.OverPaymentLimit)
	expect(t, pay(20), client.Saved)
	takeOver(2)
	expect(t, pay(11), client.Refused, slip.OverDailyLimit)
	expect(t, pay(10), client.Saved)
	takeOver(1)
	expect(t, pay(20), client.Saved)
}
