package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADepositThatAClosedDeskHoldsIsSavedOnlyIfThatWasAbandoned(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 3), t.Context()
	send := func(desk client.Key) client.Result { // from a new folder
		return result(tr.outbox(tr.client, tr.bank).Send(ctx, desk.Address().String(), usd(desk, 5)))
	}
	for _, want := range []client.Outcome{client.Saved, client.InDoubt} {
		last := len(tr.desks) - 1
		desk := tr.desks[last]
		expect(t, send(desk), client.Saved)
		if want == client.InDoubt { // as if the note had reached a majority only after the desk's last look
			try.OK(t, tr.device(desk).StateLeaving(ctx, tr.desks[0].Address()))
		}
		tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, append(r.Left, desk.Address()) }, tr.desks...)
		tr.desks = tr.desks[:last]
		tr.eventually("the closing", func() bool { return try.Value(tr.client.HasLeft(ctx, desk.Address())) })
		tr.eventually("the outcome "+want.String(), func() bool { return send(desk).Outcome == want }) // an operator may lag
	}
}

func TestADeskThatHasLeftKnowsTheOutcomeOfEachID(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	leaver, heir := tr.desks[1], tr.desks[0]
	expect(t, result(tr.device(leaver).Pay(ctx, "paid", usd(heir, 5))), client.Saved)
	tr.receive(heir, 1)
	tr.succeed(leaver, heir)
	writer := tr.device(leaver)
	expect(t, result(writer.Pay(ctx, "new", usd(heir, 5))), client.Refused)
	expect(t, result(writer.Pay(ctx, "paid", usd(heir, 5))), client.Saved)
	expect(t, result(writer.Pay(ctx, "paid", usd(heir, 6))), client.Refused, client.ErrKeyReused)
}

func TestAHandOverThatFailsLeavesTheLimitsInForce(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk := tr.device(tr.desks[0])
	try.OK(t, errors.Join(desk.SetLimits([]client.Limit{{Asset: "USD", Payment: 1, Day: client.Unlimited}}), desk.Claim(ctx), desk.Close()))
	desk = tr.device(tr.desks[0])
	if err := desk.HandOver(ctx, client.GenerateKey().Address()); err == nil {
		t.Fatal("it has handed over to a stranger")
	}
	expect(t, result(desk.Pay(ctx, "", usd(tr.desks[1], 2))), client.Refused, slip.OverPaymentLimit)
}

func TestKnownASavedDepositToADeskThatWasAbandonedWhileLeavingIsInDoubt(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 2), t.Context()
	desk := tr.desks[1]
	send := func() client.Result { return result(tr.outbox(tr.client, tr.bank).Send(ctx, "deposit", usd(desk, 5))) } // from a new folder
	expect(t, send(), client.Saved)
	try.OK(t, tr.device(desk).StateLeaving(ctx, tr.desks[0].Address()))
	tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, append(r.Left, desk.Address()) }, tr.desks...)
	tr.eventually("the doubt", func() bool { return send().Outcome == client.InDoubt })
}
