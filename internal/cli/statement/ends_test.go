package statement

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
		if warnings != misdatedWarning || closing.Reason == "" {
			t.Errorf("the %s's day ends with %v, and warns %q", tr.name, closing, warnings)
		}
		closing, warnings = m.ending(tr, query{to: began})
		if warnings+closing.Reason != "" {
			t.Errorf("the %s's day before ends with %v, and warns %q", tr.name, closing, warnings)
		}
	}
}

func TestADayThatASlowClockHasPulledARowIntoSaysSo(t *testing.T) {
	m := newMarket(t, 0)
	midnight := m.now().Add(12 * time.Hour)
	for _, shift := range []time.Duration{day, -20 * time.Hour, time.Hour, 4 * time.Hour} { // only the first is right
		m.advance(shift)
		m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
	}
	for _, tr := range []*trader{m.desk, m.wallet} {
		if closing, _ := m.ending(tr, query{to: midnight}); closing.Reason != misdatedRemark {
			t.Errorf("the %s's day ends with %v", tr.name, closing)
		}
	}
}

func (m *market) expectProvisional(tr *trader, to time.Time, want bool, when string) {
	m.Helper()
	if closing, _ := m.ending(tr, query{to: to}); closing.Provisional != want || strings.Contains(closing.String(), "provisional") != want {
		m.Errorf("%s, the %s's period ends with %v", when, tr.name, closing)
	}
}

func TestADesksPeriodIsFinalOnlyOnceItHasSavedSomethingLater(t *testing.T) {
	m := newMarket(t, 0)
	midnight := m.now().Add(time.Hour)
	try.OK(t, m.desk.writer.EndPeriod(t.Context(), midnight))
	m.expectProvisional(m.desk, midnight, true, "before its end")
	m.advance(2 * time.Hour)
	m.expectProvisional(m.desk, midnight, true, "while a transition may be on its way")
	last := m.desk.writer.Last().Number
	for range 2 {
		try.OK(t, m.desk.writer.EndPeriod(t.Context(), midnight))
	}
	if written := m.desk.writer.Last().Number - last; written != 1 {
		t.Errorf("%d transitions end it", written)
	}
	m.expectProvisional(m.desk, midnight, false, "after a later transition")
}

func TestARowFromTheFutureEndsNoPeriod(t *testing.T) {
	m := newMarket(t, 0)
	midnight := m.now().Add(time.Hour)
	m.advance(30 * day)
	m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
	m.advance(-29 * day)
	m.expectProvisional(m.desk, midnight, true, "after an earlier release's fast row")
}

func TestAWalletsPeriodIsFinalOnlyOnceItsTellerHasAdvisedItLater(t *testing.T) {
	m := newMarket(t, 0)
	first, second := m.now().Add(time.Hour), m.now().Add(3*time.Hour)
	m.expectProvisional(m.wallet, first, true, "before its end")
	m.advance(2 * time.Hour)
	m.expectProvisional(m.wallet, first, false, "when its teller answers")
	m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
	m.advance(2 * time.Hour)

	try.OK(t, m.host.Close())
	m.expectProvisional(m.wallet, first, false, "with a later advice")
	m.expectProvisional(m.wallet, second, true, "while its teller is down")
}
