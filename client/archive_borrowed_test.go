package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARecoveredTellerSearchesTheArchiveThatItHadAtTheRecovery(t *testing.T) {
	c, folder := newCounter(t), client.WriterOptions{State: t.TempDir()}
	first, writer := c.teller, c.runTeller(c.teller, folder)
	var orders []*slip.Order
	for i := range 6 {
		orders = append(orders, c.orderAt(-time.Hour))
		c.buy(orders[i], uint64(99-i))
		c.archive(writer)
	}
	for i := range 2 {
		before := try.Value(writer.Verdicts())
		try.OK(t, writer.Close())
		key := try.Value(c.client.Recover(t.Context(), recoveryOf(first)))
		try.OK(t, c.client.ListEmptyArchive(t.Context(), first))
		writer = c.runTeller(key, folder)
		c.buy(orders[i], 94)
		if got := try.Value(writer.Verdicts()); got != before+1 {
			t.Errorf("after recovery %d, one repeat took the folder from %d verdicts to %d", i+1, before, got)
		}
	}
}

func TestTakeoversAfterARecoveryDoNotReadTheChainAgain(t *testing.T) {
	const padding = 256 << 10
	c := newCounter(t)
	for _, first := range []client.Key{c.teller, c.desks[0]} {
		c.extendAsEarlier(first, func(_ *format.Transition, change *ledger.Change) {
			change.Edits = []ledger.Edit{{Key: "padding", Value: make([]byte, padding)}}
		})
		key, folder := try.Value(c.client.Recover(t.Context(), recoveryOf(first))), t.TempDir()
		c.convert(key, folder)
		read := c.bytesRead(func(through *client.Client) {
			writer := c.open(through, key, client.WriterOptions{State: folder})
			try.OK(t, writer.Claim(t.Context()), writer.Close())
		})
		if read > padding/2 {
			t.Errorf("a takeover with a level folder read %d bytes", read)
		}
	}
}
