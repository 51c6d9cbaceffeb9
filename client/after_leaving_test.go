package client_test

import (
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// To a folder with no receipt, such a note looks like one that was refused while a minority had it, and has spread since.
func TestADepositThatAClosedDeskHoldsIsSavedOnlyByItsReceipt(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t), 3), t.Context()
	for _, leaving := range []bool{false, true} {
		last := len(tr.desks) - 1
		desk, first := tr.desks[last], tr.outbox(tr.client, tr.bank)
		ids := []string{desk.Address().String(), keyed.DrawID(time.Now())}
		for _, id := range ids {
			expect(t, result(first.Send(ctx, id, usd(desk, 5))), client.Saved)
		}
		if leaving {
			try.OK(t, tr.device(desk).StateLeaving(ctx, tr.desks[0].Address()))
		}
		tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, append(r.Left, desk.Address()) }, tr.desks...)
		tr.desks = tr.desks[:last]
		for _, id := range ids {
			var repeated client.Result
			tr.eventually("the doubt", func() bool { // an operator may lag
				repeated = result(tr.outbox(tr.client, tr.bank).Send(ctx, id, usd(desk, 5)))
				return repeated.Outcome == client.InDoubt
			})
			legs := []client.Leg{(&client.Sent{To: desk.Address(), Result: repeated}).Leg()}
			tr.eventually("the closing", func() bool { return try.Value(tr.client.HasLeft(ctx, desk.Address())) })
			try.OK(t, tr.client.Trace(ctx, tr.bank, 0, legs))
			if legs[0].Saved {
				t.Errorf("it is traced as %+v", legs[0])
			}
			expect(t, result(first.Send(ctx, id, usd(desk, 5))), client.Saved)
		}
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
