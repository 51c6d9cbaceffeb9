package statement

import (
	"fmt"
	"slices"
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
			warned = warned || strings.Contains(text, "leaves out any money in a treasury")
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
	try.Until(t, "the warning", func() bool {
		try.OK(t, m.wallet.writer.Receive(t.Context())) // which records the account in the chain, once an advice has come
		return warns(narrow)
	})
}

func TestAdvicesConsumedWithAnOldNetworkFileAreListedOnce(t *testing.T) {
	m := newMarket(t, 0)
	m.buy()
	network, other := *m.client.Network(), client.Hash{1}
	network.Trusted, network.Tellers = []client.Hash{other}, map[client.Hash][]client.Address{other: {client.GenerateKey().Address()}}
	narrow := try.Value(client.New(&network, m.cluster.Token, client.Options{Timeout: time.Minute, Now: m.now}))
	t.Cleanup(narrow.Close)
	writer := try.Value(narrow.OpenWriter(t.Context(), m.wallet.key, client.WriterOptions{State: t.TempDir()}))
	t.Cleanup(func() { _ = writer.Close() })
	try.Until(t, "an advice is consumed", func() bool {
		try.OK(t, writer.Receive(t.Context()))
		return writer.State().Number > 0
	})
	var rows []string
	l := &ledger{Client: m.client, ctx: t.Context(), key: m.wallet.key, history: historyOf(writer), warn: t.Logf}
	try.OK(t, l.answer(&query{}, func(r row) error {
		if e, is := r.(entry); is && e.Note != nil && e.Amount > 0 {
			rows = append(rows, fmt.Sprint(e.Kind, e.Amount, e.Asset))
		}
		return nil
	}))
	slices.Sort(rows)
	if want := slices.Sorted(slices.Values(m.wallet.moved)); !slices.Equal(rows, want) {
		t.Errorf("the rows are %v, want %v", rows, want)
	}
}
