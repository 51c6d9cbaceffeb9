package client_test

import (
	"errors"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAFreezeKeepsItsRivalsLimits(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	wallet, limits := tr.paidWallet(100), []client.Limit{{Asset: "USD", Payment: 10, Day: 10}}
	home := tr.home(wallet)
	try.OK(t, tr.client.SetControls(t.Context(), home, wallet.Address(), client.Controls{Limits: limits}))
	beforeFreeze := try.Value(tr.client.Controls(t.Context(), home, wallet.Address()))
	err := tr.client.SetControls(t.Context(), home, wallet.Address(), client.Controls{Frozen: true})
	now := try.Value(tr.client.Controls(t.Context(), home, wallet.Address()))
	if !errors.Is(err, slip.ControlsChanged) || !now.Frozen || !slices.Equal(now.Limits, limits) {
		t.Errorf("the freeze says %v, and leaves %+v", err, now)
	}

	err = tr.client.SetControls(t.Context(), home, wallet.Address(), beforeFreeze)
	now = try.Value(tr.client.Controls(t.Context(), home, wallet.Address()))
	if !errors.Is(err, slip.ControlsChanged) || !now.Frozen {
		t.Errorf("a change that has not seen the freeze says %v, and leaves %+v", err, now)
	}
}

func TestAReplacedDeskCallsNoSaleUnpaid(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	first := tr.device(tr.desks[0])
	expect(t, result(first.Pay(t.Context(), "", usd(tr.desks[1], 1))), client.Saved)
	if _, err := first.Sale(t.Context(), "lamp"); !errors.Is(err, client.ErrNotPaid) {
		t.Errorf("the only writer says %v", err)
	}
	expect(t, result(tr.device(tr.desks[0]).Pay(t.Context(), "", usd(tr.desks[1], 1))), client.Saved)
	if _, err := first.Sale(t.Context(), "lamp"); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the replaced one says %v", err)
	}
	expect(t, result(first.Refund(t.Context(), "scratch", "lamp", 1)), client.InDoubt)
}

func TestKnownAThiefNamesAnUnprotectedDesksRecoveryKey(t *testing.T) {
	w := newWorld(t)
	stolen := w.joinUnprotected()
	thiefs := recoveryOf(stolen)
	thiefs.Secret = client.GenerateKey()
	thief := w.open(w.client, stolen, client.WriterOptions{Recovery: thiefs.Secret.Address()})
	try.OK(t, errors.Join(thief.Claim(t.Context()), thief.Close()))
	if _, err := w.client.Recover(t.Context(), thiefs); err != nil {
		t.Errorf("the known issue may be gone: %v", err)
	}
}
