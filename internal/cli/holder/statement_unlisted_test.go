package holder

import (
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAStatementSaysThatItLeavesOutAnUnlistedTreasury(t *testing.T) {
	m := newMarket(t, 0)
	warns := func(c *client.Client) (warned bool) {
		l := &ledger{Client: c, ctx: t.Context(), key: m.wallet.key, history: historyOf(m.wallet.writer)}
		l.warn = func(text string, _ ...any) {
			warned = warned || strings.Contains(text, "leaves out money in a treasury")
		}
		try.OK(t, l.answer(&query{}, func(row) error { return nil }))
		return warned
	}
	if warns(m.client) {
		t.Error("it warns of a treasury that is listed")
	}
	network, other := *m.client.Network(), client.Hash{1}
	network.Trusted, network.Tellers = []client.Hash{other}, map[client.Hash][]client.Address{other: {client.GenerateKey().Address()}}
	narrow := try.Value(client.New(&network, m.cluster.Token, client.Options{Timeout: time.Minute}))
	t.Cleanup(narrow.Close)
	try.Until(t, "the warning", func() bool { return warns(narrow) }) // its operator may have yet to get the advices
}
