package client_test

import (
	"context"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestANoteThatOthersMayHaveSentIsRefusedOnceItsDeskHasLeft(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver := tr.desks[1]
	tr.succeed(leaver, tr.desks[0])
	outbox, id := try.Value(tr.client.OpenOutbox(t.Context(), tr.bank, "")), keyed.DrawID(time.Now())
	for range 2 {
		expect(t, result(outbox.Send(t.Context(), id, usd(leaver, 5))), client.Refused)
	}
	try.OK(t, outbox.Close())
}

func TestOnlyAnIDThatALeaverNeverPaidIsShownUnpaid(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	leaver := tr.desks[1]
	unpaid := func(id string) bool { return tr.client.LeftWithoutPaying(t.Context(), leaver, id) }
	expect(t, result(tr.device(leaver).Pay(t.Context(), "paid", usd(tr.desks[0], 5))), client.Saved)
	tr.receive(tr.desks[0], 1)
	before := unpaid("new")
	tr.succeed(leaver, tr.desks[0])
	if before || unpaid("paid") || !unpaid("new") {
		t.Errorf("unpaid are: a new id before it left %t, a paid one %t, a new one %t", before, unpaid("paid"), unpaid("new"))
	}
}

func TestARefusalAtAnAbandonedDeskStandsThoughOneOperatorHadTheNote(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t, withWeb), 2), t.Context()
	desk := tr.desks[1]
	note := try.Value(tr.outbox(tr.client, tr.bank).RecordOnly(ctx, "deposit", usd(desk, 5)))
	via := tr.Client(client.Options{Via: []int{0}, Timeout: time.Minute})
	try.Value(via.Consumed(ctx, desk.Address(), note.ID)) // which connects
	tr.Freeze(1, 2, 3, 4)
	soon, cancel := context.WithTimeout(ctx, time.Second)
	via.SendNotes(soon, note)
	cancel()
	via.Close()
	tr.Stop(0, 1, 2, 3, 4)
	tr.Restart(1, 2, 3, 4)
	tr.eventually("a majority", func() bool { return tr.client.Status(ctx).Majority })
	tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, append(r.Left, desk.Address()) }, tr.desks...)
	tr.eventually("the closing", func() bool { return try.Value(tr.client.HasLeft(ctx, desk.Address())) })

	send := func(c *client.Client) client.Result {
		return result(tr.outbox(c, tr.bank).Send(ctx, "deposit", usd(desk, 5)))
	} // from a new folder
	tr.eventually("the refusal", func() bool { return send(tr.client).Outcome == client.Refused })
	tr.Restart(0)
	tr.AwaitVoting()
	via = tr.Client(client.Options{Via: []int{0}, Timeout: time.Minute})
	defer via.Close()
	expect(t, send(via), client.Refused)
	expect(t, try.Value(via.Find(ctx, tr.bank, "deposit")).Result, client.Refused)
	if answer := tr.newDevice().ask("send", tr.bank, "deposit", usd(desk, 5)); answer.Outcome != client.Refused.String() {
		t.Errorf("TypeScript says %+v", answer)
	}
}
