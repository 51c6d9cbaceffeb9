package bench

import (
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/bench/check"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAThinLoadIsTimedAndCheckedThroughFaults(t *testing.T) {
	try.Long(t)
	w := shopping(t, `"backlog": [{"desk": 3, "notes": 20}],
		"events": [{"at_s": 0.5, "do": "kill", "operator": 1, "for_s": 1},
		{"at_s": 0.3, "do": "desk_crash", "desk": 1, "for_s": 0.5}, {"at_s": 1, "do": "teller_crash", "teller": 0}]`)
	result, record, err := Run(t.Context(), w, Options{Program: program, Log: t.Logf, Thin: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Err(); err != nil || !slices.Equal(result.Unsupported, []string{"events.do=teller_crash"}) {
		t.Fatalf("%v; unsupported %v", err, result.Unsupported)
	}
	if !result.Thin || !strings.Contains(result.Summary(), "thin load") {
		t.Errorf("the result does not say that it was thin: %s", result.Summary())
	}
	_, _, twice := planned(w)
	if result.Acked != result.Offered || result.Offered+int(result.Untimed+twice) != 120 || result.DrainPerS == nil {
		t.Errorf("not every payment is in the figures: %+v", result)
	}
	if !result.Purchase.Max.Known() || !result.Verdict.Max.Known() || !result.WalletSettle.Max.Known() ||
		result.Polls.Done != 20 {
		t.Errorf("some purchase, payout or poll has not ended: %+v", result)
	}
	if seen := result.Check.Checked; seen.Drained < result.Acked || seen.Undecided != 0 || seen.Roots == 0 {
		t.Errorf("the checker saw %+v", seen)
	}

	// A note that was acknowledged and never arrived must show in such a record.
	for mailbox := range record.Drained.All() {
		lost := history.Note{ID: history.ID{1}, To: *mailbox}
		record.Sends.Add(history.Send{Note: lost, Outcome: history.Saved, End: history.Now()})
		break
	}
	if broken := check.Run(record).Broken; broken[check.Lost] != 1 {
		t.Errorf("a lost note gave %v", broken)
	}
}

func TestAThinLoadRefusesWhatItCannotStandInFor(t *testing.T) {
	for keys, want := range map[string]string{`"visits": {}`: "visits", `"history": {"payments": 10}`: "history"} {
		_, _, err := Run(t.Context(), shopping(t, keys), Options{Thin: true})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", keys, err)
		}
	}
}
