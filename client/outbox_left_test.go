package client_test

import (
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
