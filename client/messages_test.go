package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADesksWriterAndItsMessagesShareNoID(t *testing.T) {
	w, ctx, bob := newWorld(t), t.Context(), soleBank
	key := w.desk(100)
	announce := func(host string) {
		try.OK(t, w.client.UpdatePresence(ctx, key, func(p *client.Presence) bool { p.Host = host; return true }))
	}
	first, outbox := w.writer(w.client, key, client.WriterOptions{}), w.outbox(w.client, key)
	announce("here")
	try.Value(first.Pay(ctx, "paid before", usd(bob, 7)))
	expect(t, result(outbox.Send(ctx, "message", usd(bob, 0))), client.Refused, client.ErrInvalid)
	try.OK(t, first.Close())
	announce("")

	try.Value(outbox.Send(ctx, "message", usd(bob, 0)))
	second := w.writer(w.client, key, client.WriterOptions{})
	announce("here")
	expect(t, result(second.Pay(ctx, "message", usd(bob, 7))), client.Refused, client.ErrKeyReused)
	try.Value(second.Pay(ctx, "paid after", usd(bob, 7)))
	for _, id := range []string{"paid before", "paid after"} {
		expect(t, result(outbox.Send(ctx, id, usd(bob, 0))), client.Refused, client.ErrKeyReused)
	}
	expect(t, result(outbox.Send(ctx, "an amount", usd(bob, 1))), client.Refused, client.ErrInvalid)
	try.Value(outbox.Send(ctx, "another message", usd(bob, 0)))
	w.expectPaid(bob, 4)
}
