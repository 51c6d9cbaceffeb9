package bench

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/internal/bench/check"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "noterelay-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program = filepath.Join(dir, "noterelay")
	if output, err := exec.Command("go", "build", "-o", program, "../../cmd/noterelay").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	m.Run()
}

func small(t *testing.T, keys string) *workload.Workload {
	try.Long(t)
	if !strings.Contains(keys, "in_flight") {
		keys += `, "rate": [{"notes_per_s": 100}]`
	}
	w, err := workload.Parse([]byte(`{"name": "small", "desks": 4, "wallets": 50, "connections": 4,
		"mix": {"wallet_to_desk": 0.6, "desk_to_wallet": 0.2, "desk_to_desk": 0.2}, "wallet_collect_share": 0.3,
		"duplicate_share": 0.1, "polls_per_s": 10, "reconnects_per_s": 2, ` + keys + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryEventOnRealProcesses(t *testing.T) {
	w := small(t, `"duration_s": 6, "late_duplicates": {"share": 0.1, "after_s": 1}, "backlog": [{"desk": 3, "notes": 300}], "events": [
		{"at_s": 0, "do": "desk_offline", "desk": 3, "for_s": 1},
		{"at_s": 0.2, "do": "kill", "operator": 0, "lose_unsynced": true, "for_s": 0.5},
		{"at_s": 0.5, "do": "pause", "operator": 1, "for_s": 1},
		{"at_s": 1, "do": "desk_crash", "desk": 0, "for_s": 0.5},
		{"at_s": 2, "do": "wipe", "operator": 2, "for_s": 0.2},
		{"at_s": 2, "do": "desk_twin", "desk": 1, "for_s": 1},
		{"at_s": 3, "do": "isolate", "operator": 3, "for_s": 1},
		{"at_s": 3, "do": "desk_wipe", "desk": 2, "for_s": 0.5},
		{"at_s": 4, "do": "slow", "operator": 1, "disk_mib_s": 1, "loss_percent": 2, "for_s": 1},
		{"at_s": 4.5, "do": "rollback", "operator": 4, "disk_age_s": 3, "for_s": 0.2},
		{"at_s": 5, "do": "churn", "nodes_per_s": 1, "for_s": 1}]`)
	result, _, err := Run(t.Context(), w, Options{Program: program, Log: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	if *result.Violations != 0 || len(result.Failures) != 0 || len(result.Unsupported) != 0 {
		t.Fatalf("violations %v, failures %v, unsupported %v", result.Check.Examples, result.Failures, result.Unsupported)
	}
	if result.Offered+int(result.Untimed) != 600 || result.Acked == 0 || result.DrainPerS == nil || len(result.Recoveries) != 6 {
		t.Errorf("got %+v", result)
	}
	if seen := result.Check.Checked; seen.Drained < 300+result.Acked/2 || seen.Roots == 0 || seen.Fetches == 0 || seen.Undecided != 0 {
		t.Errorf("the checker had too little to work on: %+v", seen)
	}
}

func TestOpaqueClosedLoop(t *testing.T) {
	w := small(t, `"duration_s": 1, "operators": 3, "in_flight": 32, "opaque": true,
		"notes_per_request": 4, "desk_notes_per_request": 3, "max_notes_per_transition": 5`)
	profiles := t.TempDir()
	result, record, err := Run(t.Context(), w, Options{Program: program, Profiles: profiles, Log: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	if saved, _ := filepath.Glob(filepath.Join(profiles, "*.pprof")); len(saved) != 9 {
		t.Errorf("three nodes and the load gave the profiles %v", saved)
	}
	if *result.Violations != 0 || len(result.Failures) != 0 || result.Acked == 0 || result.Acked != result.Offered {
		t.Errorf("got %+v, %v", result, result.Check.Examples)
	}
	if c := result.Collections; c.Done == 0 || c.LeftOut != 0 || !result.WalletSettle.Max.Known() || result.WalletSettle.Max < 250 || result.Polls.Done != 10 {
		t.Errorf("collections %+v, which settle in %+v; polls %+v", c, result.WalletSettle, result.Polls)
	}
	for signed := range record.Signed.All() {
		if len(signed.Consumed) > 5 || len(signed.Outputs) > 5 {
			t.Fatalf("%v has %d notes in and %d out", signed.Step, len(signed.Consumed), len(signed.Outputs))
		}
	}
}

func TestTwoLoadProcessesDriveARunningNetwork(t *testing.T) {
	net := running(t)
	w := small(t, `"duration_s": 2, "operators": 3, "events": [{"do": "kill", "operator": 0}]`)
	for _, name := range []string{"first", "second, on what the first left"} {
		results, report := runInParts(t, net, w, name, 0)
		for part, result := range results {
			if !slices.Equal(result.Unsupported, []string{"events.do=kill"}) {
				t.Errorf("part %d: %+v", part, result)
			}
		}
		if acked := results[0].Acked + results[1].Acked; report.Violations != 0 || acked != 200 || report.Checked.Drained < 100 {
			t.Fatalf("%s run: %d acked, %+v", name, acked, report)
		}
	}
}

func TestTwoLoadProcessesShareTheShoppersAndCollectEveryPayment(t *testing.T) {
	w, err := workload.Parse([]byte(`{"name": "retail", "duration_s": 2, "operators": 3, "desks": 4, "wallets": 50, "shoppers": 21, "unbacked_share": 0.2,
		"connections": 4, "rate": [{"notes_per_s": 100}], "mix": {"wallet_pays": 0.5, "desk_to_wallet": 0.5}, "wallet_collect_share": 1}`))
	if err != nil {
		t.Fatal(err)
	}
	net := running(t)
	for _, tellerParts := range []int{0, 2} {
		results, report := runInParts(t, net, w, fmt.Sprint("retail ", tellerParts), tellerParts)
		// Every payment is consumed, and so are the tellers' transfers and advices.
		acked := results[0].Acked + results[1].Acked
		if report.Violations != 0 || acked != 200 || report.Checked.Drained < 220 || report.Checked.Undecided != 0 {
			t.Errorf("with %d parts for tellers: %d acked, %+v", tellerParts, acked, report)
		}
		for _, result := range results[2:] {
			if result.Offered > 0 {
				t.Errorf("a part for tellers offered %d payments", result.Offered)
			}
		}
	}
}

func running(t *testing.T) *devnet.Net {
	try.Long(t)
	net, err := devnet.Create(t.Context(), t.TempDir(), devnet.Shape{Operators: 3, NodesPerOperator: 1, Desks: 4, Tellers: 8, Shards: 16, Disposable: true},
		devnet.Options{Program: program, OwnTellers: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = net.Close() })
	if err := net.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	return net
}

// runInParts has two parts offer the load. It returns each part's results, and the verdict on all records together.
func runInParts(
	t *testing.T, net *devnet.Net, w *workload.Workload, name string, tellerParts int,
) ([]*Result, check.Report) {
	results := make([]*Result, 2+tellerParts)
	whole := history.New(3)
	var parts sync.WaitGroup
	var mu sync.Mutex
	for part := range results {
		target := targetOf(t, net, name, part)
		target.TellerParts = tellerParts
		parts.Go(func() {
			result, record, err := Run(t.Context(), w, Options{Target: target, Log: t.Logf})
			if err != nil || len(result.Failures) > 0 {
				t.Errorf("part %d: %v, %+v", part, err, result)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			results[part] = result
			if whole.Merge(record, 0) != nil {
				t.Error("the records do not merge")
			}
		})
	}
	parts.Wait()
	if t.Failed() {
		t.FailNow()
	}
	return results, check.Run(whole)
}

func targetOf(t *testing.T, net *devnet.Net, run string, part int) *Target {
	target := &Target{Run: run, Part: part, Parts: 2}
	if err := target.loadLocal(net); err != nil {
		t.Fatal(err)
	}
	return target
}

func TestRetailSurvivesFaultsOfDesks(t *testing.T) {
	try.Long(t)
	w, err := workload.Parse([]byte(`{"name": "retail", "duration_s": 3, "desks": 4, "wallets": 50, "shoppers": 20, "unbacked_share": 0.2,
		"connections": 4, "rate": [{"notes_per_s": 100}], "mix": {"wallet_pays": 0.8, "desk_to_wallet": 0.2}, "events": [
		{"at_s": 0.5, "do": "desk_wipe", "desk": 0, "for_s": 0.5},
		{"at_s": 1, "do": "desk_twin", "desk": 1, "for_s": 1},
		{"at_s": 1, "do": "kill", "operator": 0, "for_s": 1},
		{"at_s": 2, "do": "desk_crash", "desk": 2}]}`))
	if err != nil {
		t.Fatal(err)
	}
	result, _, err := Run(t.Context(), w, Options{Program: program, Log: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	if *result.Violations != 0 || len(result.Failures) != 0 || len(result.Unsupported) != 0 {
		t.Fatalf("violations %v, failures %v, unsupported %v", result.Check.Examples, result.Failures, result.Unsupported)
	}
	// Most payments of wallets make a second note, and each of those must have been consumed too.
	if seen := result.Check.Checked; result.Consumed < 200 || seen.Drained < result.Consumed+100 || seen.Undecided != 0 {
		t.Errorf("%d payments were consumed, and the checker saw %+v", result.Consumed, seen)
	}
}
