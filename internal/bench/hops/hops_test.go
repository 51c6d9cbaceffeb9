package hops

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
)

func TestLegsJoinTheLogsOfSeveralProcesses(t *testing.T) {
	at := func(ms int) history.Time { return history.Time(time.Hour).Add(time.Duration(ms) * time.Millisecond) }
	var files [2]bytes.Buffer
	wallets, shops := NewLog(&files[0]), NewLog(&files[1])
	wallets.Add([]byte("before the clock"), PurchaseDue, at(1), 0)
	wallets.Start(at(0))
	shops.Start(at(0))
	for ref, due := range map[string]int{"quick": 0, "slow": 10, "lost": 20, "away": 30, "late": 1000} {
		wallets.Add([]byte(ref), PurchaseDue, at(due), 0)
	}
	wallets.Add([]byte("away"), ShopAway, at(30), 0)
	shops.Add([]byte("quick"), ShopCommitted, at(5), 3)
	shops.Add([]byte("slow"), ShopCommitted, at(90), 3) // again, after a takeover
	shops.Add([]byte("slow"), ShopCommitted, at(50), 3)
	var trails Trails
	for i, log := range []*Log{wallets, shops} {
		if err := log.Flush(); err != nil {
			t.Fatal(err)
		}
		if err := trails.Read(&files[i]); err != nil {
			t.Fatal(err)
		}
	}
	never := figures.Millis(math.Inf(1))
	if legs := trails.Legs(0, time.Second); !slices.Contains(legs, Leg{"purchase", PurchaseDue, ShopCommitted, 3, 40, never, never, never}) {
		t.Errorf("got\n%s", Table(legs))
	}
}

func TestAnotherFileIsRefused(t *testing.T) {
	for _, text := range []string{"", "0 start 1 0\n{}\n", "noterelay history 1\n"} {
		if new(Trails).Read(strings.NewReader(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
