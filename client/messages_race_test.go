package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskThatAMessagesSenderMissedDoesNotPayItsID(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	key := w.desk(100)
	unannounced := w.writer(w.client, key, client.WriterOptions{})
	try.Value(unannounced.Pay(ctx, "first", usd(soleBank, 7))) // so it has read that it keeps all ids
	try.Value(w.outbox(w.client, key).Send(ctx, "message", usd(soleBank, 0)))
	expect(t, result(unannounced.Pay(ctx, "message", usd(soleBank, 7))), client.InDoubt, client.ErrFenced)
	expect(t, result(w.writer(w.client, key, client.WriterOptions{}).Pay(ctx, "message", usd(soleBank, 7))), client.Refused, client.ErrKeyReused)
}
