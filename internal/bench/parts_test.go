package bench

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/bench/hops"
	"noterelay.example/noterelay/internal/bench/workload"
)

// oneBusyDesk has nearly all payouts come from desk 0.
func oneBusyDesk(t *testing.T) *workload.Workload {
	w, err := workload.Parse([]byte(`{"name": "busy", "duration_s": 8, "operators": 3, "desks": 4, "desk_zipf": 5, "wallets": 40, "shoppers": 40, "visits": {},
		"rate": [{"notes_per_s": 100}], "mix": {"wallet_pays": 0.2, "desk_to_wallet": 0.8}, "wallet_collect_share": 1}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestOneDesksPayoutsReachTheWalletsOfAllPartsAndAreFollowed(t *testing.T) {
	net, w, dir := running(t), oneBusyDesk(t), t.TempDir()
	var results [2]*Result
	var parts errgroup.Group
	logs := [2]string{filepath.Join(dir, "0"), filepath.Join(dir, "1")}
	for part := range results {
		target := targetOf(t, net, "busy", part)
		parts.Go(func() (err error) {
			results[part], _, err = Run(t.Context(), w, Options{Target: target, Hops: logs[part], Log: t.Logf})
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}
	var trails hops.Trails
	for part, result := range results {
		if result.Err() != nil || result.Offered < 300 || !result.WalletSettle.P50.Known() {
			t.Errorf("part %d timed %d of 800 payments, and its payouts settled in %+v: %v", part, result.Offered, result.WalletSettle, result.Err())
		}
		log, err := os.ReadFile(logs[part])
		if err := errors.Join(err, trails.Read(bytes.NewReader(log))); err != nil {
			t.Fatal(err)
		}
	}
	legs := trails.Legs(0, time.Hour)
	if len(legs) == 0 { // by chance in one run of 100 billion
		t.Error("no payment was followed")
	}
	for _, leg := range legs {
		if !leg.Max.Known() {
			t.Errorf("a payment was not followed to its end: %+v", leg)
		}
	}
}

func TestAPartThatFailsStopsTheOthers(t *testing.T) {
	net, w := running(t), oneBusyDesk(t)
	broken := targetOf(t, net, "broken", 1)
	clear(broken.tellerKeys)
	if _, _, err := Run(t.Context(), w, Options{Target: broken}); err == nil {
		t.Fatal("a part ran without its tellers' keys")
	}
	_, _, err := Run(t.Context(), w, Options{Target: targetOf(t, net, "broken", 0)})
	if err == nil || !strings.Contains(err.Error(), "part 1 failed: the key of teller 1") {
		t.Errorf("the other part ended with %v", err)
	}
}
