package bench

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/testnet/try"
)

// shopping has so little money that purchases need the run's own payouts.
func shopping(t *testing.T, keys string) *workload.Workload {
	w, err := workload.Parse([]byte(`{"name": "shopping", "duration_s": 2, "operators": 3, "desks": 4, "wallets": 200, "shoppers": 200,
		"unbacked_share": 0.05, "money": {"desks": 2, "payout": 500, "price": 700, "twice_share": 0.1}, "wallet_collect_share": 0.8,
		"connections": 4, "polls_per_s": 10, "rate": [{"notes_per_s": 60}], "payload_bytes": [{"bytes": 0, "weight": 1}, {"bytes": 64, "weight": 1}],
		"mix": {"wallet_pays": 0.5, "desk_to_wallet": 0.3, "desk_to_desk": 0.1, "wallet_to_desk": 0.1}, ` + keys + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func runSoundly(t *testing.T, w *workload.Workload) (*Result, *history.Record) {
	try.Long(t)
	result, record, err := Run(t.Context(), w, Options{Program: program, Log: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Err(); err != nil || len(result.Unsupported) != 0 || result.Check.Checked.Undecided != 0 {
		t.Fatalf("%v; unsupported %v, checked %+v", err, result.Unsupported, result.Check.Checked)
	}
	return result, record
}

func timedPurchases(results ...*Result) (count int) {
	for _, result := range results {
		for _, point := range result.PurchaseSeries {
			count += point.Notes
		}
	}
	return count
}

// planned counts the workload's purchases that are backed, those that are dropped, and the double spends.
func planned(w *workload.Workload) (backed int, dropped, twice int64) {
	for q := range w.Plan().Source(openLoopStream).OpenLoop() {
		if q.Rival != nil {
			twice++
		} else if q.Kind == workload.WalletPays && q.From >= w.Unbacked() {
			backed++
		}
		if q.Dropped {
			dropped++
		}
	}
	return backed, dropped, twice
}

func TestVisitsWithFiniteMoney(t *testing.T) {
	w := shopping(t, `"visits": {"key_only_share": 0.3, "drop_share": 0.2}, "duplicate_share": 0.2`)
	result, _ := runSoundly(t, w)
	backed, dropped, twice := planned(w)
	if dropped == 0 || twice == 0 || result.Dropped != dropped || result.SpentTwice != twice || result.Acked != 120-int(twice) || result.Offered != result.Acked {
		t.Errorf("%d drops and %d double spends were planned, and gave %+v", dropped, twice, result)
	}
	if timedPurchases(result) != backed || !result.Purchase.Max.Known() || !result.Verdict.Max.Known() || !result.WorstPurchaseP99.Known() {
		t.Errorf("of %d purchases, %d took %+v, with verdicts after %+v", backed, timedPurchases(result), result.Purchase, result.Verdict)
	}
	if seen := result.Check.Checked; seen.Credits <= backed || seen.Repeats < int(dropped) || result.Polls.Done != 20 {
		t.Errorf("the checker saw %+v, and the polls were %+v", seen, result.Polls)
	}
}

func TestOnlyVisitsOnTheClockAreCounted(t *testing.T) {
	w := shopping(t, `"visits": {}`)
	w.Mix, w.WalletCollectShare = &workload.Mix{DeskToDesk: 1}, 0
	result, _ := runSoundly(t, w) // its 190 shoppers visit for their wages, and then only the 20 polls do
	if result.Visits < 1 || result.Visits > 20 || result.VisitDials < 1 {
		t.Errorf("%d visits made %d dials", result.Visits, result.VisitDials)
	}
}

func TestEachVisitingWalletShowsItsOwnToken(t *testing.T) {
	r := &run{Plan: shopping(t, `"visits": {}`).Plan(), Target: *targetOf(t, running(t), "tokens", 0)}
	r.connections.visits, r.connections.open = make(chan struct{}, 1), t.Context()
	if err := errors.Join(r.deriveWalletKeys(t.Context()), r.issueTokens(t.Context())); err != nil {
		t.Fatal(err)
	}
	r.Token = client.Token{}             // no client can be made with this one
	for _, number := range []int{0, 1} { // the first is issued ahead
		w := r.wallet(number)
		if token := w.token(); !token.Delegated() || token.Holder != w.key.Address() {
			t.Errorf("wallet %d has the token %+v", number, token)
		}
		if err := w.join().client.Connect(t.Context()); err != nil {
			t.Errorf("wallet %d: %v", number, err)
		}
		w.leave()
	}
}

func TestAStandbyTakesOverFromACrashedTeller(t *testing.T) {
	w := shopping(t, `"tellers": 1, "events": [{"at_s": 0.2, "do": "teller_crash", "teller": 0}]`)
	w.Duration = 3
	result, record := runSoundly(t, w)
	if backed, _, _ := planned(w); timedPurchases(result) != backed || !result.Purchase.Max.Known() || !result.WalletSettle.Max.Known() || result.TellerCores == nil {
		t.Errorf("of %d purchases, %d took %+v, in %+v", backed, timedPurchases(result), result.Purchase, result)
	}
	if result.Verdict.Max < 500 || result.Check.Checked.Credits == 0 || record.Starts.Len() != w.Desks+1 {
		t.Errorf("no purchase met the crash: verdicts took %+v, and the checker saw %+v", result.Verdict, result.Check.Checked)
	}
}

func TestAHistoryIsRepeatedAYearLater(t *testing.T) {
	w := shopping(t, `"history": {"payments": 200, "age_s": 31536000, "repeat_share": 1}, "wallet_backlog": {"notes": 450},
		"backlog": [{"desk": 3, "notes": 20}], "events": [{"at_s": 0.5, "do": "desk_wipe", "desk": 1, "for_s": 0.5}]`)
	result, record := runSoundly(t, w)
	if _, _, twice := planned(w); result.Offered+int(result.Untimed+twice) != 120 || result.DrainPerS == nil {
		t.Errorf("the history is in the figures, or the backlog is not: %+v", result)
	}
	sent, waiting := map[history.ID]bool{}, map[history.Party]int{}
	for send := range record.Sends.All() {
		sent[send.ID] = true
		if send.Amount == 0 {
			waiting[send.To]++
		}
	}
	if repeats := result.Check.Checked.Repeats + record.Sends.Len() - len(sent); repeats < 200 {
		t.Errorf("%d payments were repeated", repeats)
	}
	for member := range record.Starts.All() { // orders carry no money either
		delete(waiting, member.Partition)
	}
	counts := slices.Sorted(maps.Values(waiting))
	if len(counts) != 200 || counts[0] != 2 || counts[199] != 3 {
		t.Errorf("the wallets' backlogs are %v", counts)
	}
}

func TestAPurchaseEndsAtItsShopInAnotherLoadProcess(t *testing.T) {
	w := shopping(t, `"visits": {"key_only_share": 0.3, "drop_share": 0.2}, "history": {"payments": 41, "age_s": 60, "repeat_share": 1}`)
	results, report := runInParts(t, running(t), w, "shopping", 0)
	backed, _, twice := planned(w)
	if acked := results[0].Acked + results[1].Acked; report.Violations != 0 || acked != 120-int(twice) || report.Checked.Credits <= backed || report.Checked.Undecided != 0 {
		t.Errorf("%d acked, %+v", acked, report)
	}
	if timed := timedPurchases(results[:]...); timed != backed {
		t.Errorf("%d of %d purchases were timed", timed, backed)
	}
	for part, result := range results {
		if !result.Purchase.Max.Known() || !slices.Equal(result.Unsupported, []string{"history.age_s"}) {
			t.Errorf("part %d: purchases took %+v, without %v", part, result.Purchase, result.Unsupported)
		}
	}
}
