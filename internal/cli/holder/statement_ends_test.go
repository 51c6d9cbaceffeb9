package holder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// ending returns a statement's last row, and its warnings.
func (m *market) ending(tr *trader, q query) (closing balanceRow, warnings string) {
	l := &ledger{Client: m.client, ctx: m.Context(), key: tr.key, history: historyOf(tr.writer)}
	l.warn = func(format string, args ...any) { warnings += fmt.Sprintf(format, args...) }
	try.OK(m.T, l.answer(&q, func(r row) error {
		closing, _ = r.(balanceRow)
		return nil
	}))
	return closing, warnings
}

func TestADayThatFastRowsHaveEmptiedSaysSo(t *testing.T) {
	m := newMarket(t, 0)
	m.advance(day)
	began := m.now()
	for _, shift := range []time.Duration{2 * day, -2 * day} {
		m.advance(shift)
		for range 4 {
			m.advance(time.Minute)
			m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
		}
	}
	for _, tr := range []*trader{m.desk, m.wallet} {
		closing, warnings := m.ending(tr, query{from: began, to: m.now().Add(time.Hour)})
		if warnings != countedLater || closing.Reason == "" {
			t.Errorf("the %s's day ends with %v, and warns %q", tr.name, closing, warnings)
		}
		closing, warnings = m.ending(tr, query{to: began})
		if warnings+closing.Reason != "" {
			t.Errorf("the %s's day before ends with %v, and warns %q", tr.name, closing, warnings)
		}
	}
}

func TestAPeriodThatCanStillGrowSaysWhereToGoOn(t *testing.T) {
	m := newMarket(t, 0)
	midnight, wage := m.now().Add(time.Hour), client.Payment{Asset: m.assets[1], Amount: 1}
	first, warnings := m.ending(m.desk, query{to: midnight})
	if !strings.Contains(warnings, fmt.Sprintf("--after %d ", first.Number)) {
		t.Errorf("with nothing after its end, it warns %q", warnings)
	}
	m.credit(wage) // as if it had been on its way
	m.advance(2 * time.Hour)
	m.credit(wage)
	if rows, _ := m.export(m.desk, query{after: first.Number, to: midnight.Add(day)}, false); len(rows) != 2 {
		t.Errorf("the next part has %v, and not both wages", rows)
	}
	if _, warnings := m.ending(m.desk, query{to: midnight}); warnings != "" {
		t.Errorf("once a later transition has closed it, it warns %q", warnings)
	}
}
