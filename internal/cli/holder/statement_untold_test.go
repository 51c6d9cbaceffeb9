package holder

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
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
