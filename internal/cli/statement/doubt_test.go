package statement

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAStatementSaysThatAWrongClockHasMovedItsRows(t *testing.T) {
	m := newMarket(t, 0)
	for _, step := range []time.Duration{3 * day, -2 * day} {
		m.advance(step)
		m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
	}
	for _, tr := range []*trader{m.desk, m.wallet} {
		warned := false
		l := &ledger{Client: m.client, ctx: t.Context(), key: tr.key, history: historyOf(tr.writer)}
		l.warn = func(text string, _ ...any) { warned = warned || text == misdatedWarning }
		try.OK(t, l.answer(&query{to: m.now().Add(time.Hour)}, func(row) error { return nil }))
		if !warned {
			t.Errorf("the %s's says nothing", tr.name)
		}
	}
}
