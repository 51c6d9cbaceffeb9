package statement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestSweptMoneyCountsBeforeThePaymentThatSpendsIt(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	entries := []entry{
		{Number: 1, Kind: kindPaid, Time: noon, Note: &deskd.Note{Amount: 100, Asset: "USD"}, Treasury: client.Hash{1}, advice: 2},
		{Number: 1, Kind: kindRaised, Time: noon.Add(day), Note: &deskd.Note{Amount: 500, Asset: "USD"}},
		{Number: 2, Kind: kindRaised, Time: noon.Add(2 * day), Note: &deskd.Note{Amount: 7, Asset: "USD"}},
	}
	dateUntoldSweeps(entries)
	if dates := datesOf(entries); !dates[1].Equal(noon) || !dates[2].Equal(noon.Add(2*day)) {
		t.Errorf("the rows are dated %v", dates)
	}
}

// The market's clock stands in for the network's, and this machine's is a month behind it.
func TestMoneyThatNoAdviceToldOfIsUndatedAndHasTheNetworksTime(t *testing.T) {
	m := newMarket(t, 0)
	m.advance(30 * day)
	m.credit(client.Payment{Asset: m.assets[0], Amount: 1})
	var rows []entry
	st := &statement{ledger: &ledger{Client: m.client, ctx: t.Context(), key: m.wallet.key, warn: t.Logf}}
	st.out = func(e entry) error {
		rows = append(rows, e)
		return nil
	}
	began := m.now().Add(-time.Second)
	st.purse = st.readPurse() // with no advice listed, all of its balance is untold
	try.OK(t, st.writeWaiting(st.purse.unlisted()))
	if len(rows) == 0 {
		t.Fatal("there is no row")
	}
	for _, row := range rows {
		reason := row.record()[slices.Index(csvColumns, "reason")]
		if row.Time.Before(began) || !row.Untold || !strings.Contains(reason, "undated") {
			t.Errorf("the row is %v", row)
		}
	}
}

func TestAnotherTreasuryDoesNotMoveASweep(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	row := func(number uint64, kind string, days time.Duration, treasury byte, advice uint64) entry {
		return entry{Number: number, Kind: kind, Time: noon.Add(days * day), Note: &deskd.Note{Amount: 100, Asset: "USD"}, Treasury: client.Hash{treasury}, advice: advice}
	}
	for name, c := range map[string]struct {
		later []entry
		days  []time.Duration
	}{
		"it pays the wallet":       {[]entry{row(2, kindReceived, 3, 2, 1)}, []time.Duration{0, 0, 3}},
		"it had paid it before":    {[]entry{row(1, kindReceived, -3, 2, 1)}, []time.Duration{0, 0, -3}},
		"it sweeps the wallet too": {[]entry{row(2, kindPaid, 3, 2, 2), row(2, kindRaised, 4, 0, 0)}, []time.Duration{0, 0, 3, 3}},
	} {
		entries := append([]entry{row(1, kindPaid, 0, 1, 3), row(1, kindRaised, 1, 0, 0)}, c.later...)
		dateUntoldSweeps(entries)
		for i, date := range datesOf(entries) {
			if want := noon.Add(c.days[i] * day); !date.Equal(want) {
				t.Errorf("%s: row %d is dated %v, want %v", name, i, date, want)
			}
		}
	}
}
