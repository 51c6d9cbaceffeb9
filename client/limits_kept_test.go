package client_test

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADesksLimitsBindEveryWriterUntilOneSetsOthers(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	c := tr.atNoon(time.Now())
	set := func(limits ...client.Limit) {
		desk := tr.open(c, tr.desks[0], client.WriterOptions{})
		try.OK(t, errors.Join(desk.SetLimits(limits), desk.Claim(t.Context())))
		desk.Crash()
	}
	pay := func(amount uint64) client.Result {
		return result(tr.open(c, tr.desks[0], client.WriterOptions{}).Pay(t.Context(), "", usd(tr.desks[1], amount)))
	}
	set(client.Limit{Asset: "USD", Payment: client.Unlimited, Day: 100})
	expect(t, pay(60), client.Saved)
	expect(t, pay(60), client.Refused, slip.OverDailyLimit)
	set()
	expect(t, pay(60), client.Saved)
}

func TestAFreezeTakesBackAThawThatItHasNotSeen(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 1), t.Context()
	key := tr.paidWallet(100)
	home, wallet := tr.home(key), key.Address()
	try.OK(t, tr.client.SetControls(ctx, home, wallet, client.Controls{Frozen: true}))
	frozen := try.Value(tr.client.Controls(ctx, home, wallet))
	try.OK(t, tr.client.SetControls(ctx, home, wallet, client.Controls{Version: frozen.Version}))
	err := tr.client.SetControls(ctx, home, wallet, frozen)
	if now := try.Value(tr.client.Controls(ctx, home, wallet)); !errors.Is(err, slip.ControlsChanged) || !now.Frozen {
		t.Errorf("it says %v, and leaves %+v", err, now)
	}
}

func TestRecordedLimitsKeepNoDeskFromHandingOver(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk := tr.device(tr.desks[0])
	try.OK(t, errors.Join(desk.SetLimits([]client.Limit{{Asset: "USD", Payment: 1, Day: 1}}), desk.Claim(t.Context()), desk.Close()))
	try.OK(t, tr.device(tr.desks[0]).HandOver(t.Context(), tr.desks[1].Address()))
	tr.expectBalance(tr.desks[0], 0)
}
