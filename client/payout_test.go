package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func rowsFor(payee client.Key, count int) []client.Row {
	rows := make([]client.Row, count)
	for i := range rows {
		rows[i] = client.Row{Line: i + 2, ID: fmt.Sprint("row ", i), Payment: usd(payee, 1)}
	}
	return rows
}

func unwatched(_, _ uint64) {}

// The balance covers the rows exactly, so one that is counted twice is an overdraft.
func TestAPayoutGoesOnAfterACrashInAnyOrderAndAnyFolder(t *testing.T) {
	const count = 1500
	w, payee, state := newWorld(t), client.GenerateKey(), t.TempDir()
	desk := w.desk(count)
	first := w.open(w.client, desk, client.WriterOptions{State: state})
	calls := 0
	_, err := first.PayRows(t.Context(), rowsFor(payee, count), nil, func(_, _ uint64) {
		calls++
		if calls == 2 {
			w.eventually("some are paid", func() bool { return !first.State().Balances.Of("USD").Equals64(count) })
			first.Crash()
		}
	})
	if !errors.Is(err, client.ErrInDoubt) {
		t.Fatalf("the crash gave %v", err)
	}
	rows := rowsFor(payee, count)
	slices.Reverse(rows)
	second := w.open(w.client, desk, client.WriterOptions{State: state})
	if got := try.Value(second.PayRows(t.Context(), rows, nil, unwatched)); got.Paid == 0 || got.Earlier == 0 || got.Paid+got.Earlier != count {
		t.Errorf("got %+v", got)
	}
	try.OK(t, errors.Join(second.Close(), w.client.Archive(t.Context(), desk)))
	if got := try.Value(w.skipper(desk, "").PayRows(t.Context(), rowsFor(payee, count), nil, unwatched)); got.Earlier != count {
		t.Errorf("from the key alone, got %+v", got)
	}
	w.expectBalance(desk, 0)
}

func TestOneBadRowKeepsAllFromBeingPaid(t *testing.T) {
	w, payee := newWorld(t), client.GenerateKey()
	key := w.desk(100)
	desk := w.open(w.client, key, client.WriterOptions{})
	try.Value(desk.Pay(t.Context(), "taken", usd(payee, 10)))
	for cause, spoil := range map[string]func(*client.Row){
		"line 4: line 2 has the id":     func(r *client.Row) { r.ID = "row 0" },
		"another payee, amount or memo": func(r *client.Row) { r.ID = "taken" },
		"tellers do not trade":          func(r *client.Row) { r.To = idleTeller(key).Address() },
		"come to 91 USD":                func(r *client.Row) { r.Amount = 89 },
	} {
		rows := rowsFor(payee, 3)
		spoil(&rows[2])
		if _, err := desk.PayRows(t.Context(), rows, nil, unwatched); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, which lacks %q", err, cause)
		}
	}
	if got := try.Value(desk.PayRows(t.Context(), rowsFor(payee, 3), nil, unwatched)); got.Paid != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestAPayoutOutlastsRowsThatWaitTooLong(t *testing.T) {
	const count = 120
	w := newWorld(t)
	slowly := client.WriterOptions{MaxNotes: 1, OnSign: func(*client.Event) { time.Sleep(40 * time.Millisecond) }}
	desk := w.open(w.connect(client.Options{Timeout: 3 * time.Second}), w.desk(count), slowly)
	if got, err := desk.PayRows(t.Context(), rowsFor(client.GenerateKey(), count), nil, unwatched); got.Paid != count {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnInterruptedPayoutPaysNoRowThatWasOnlyQueued(t *testing.T) {
	const count = 1000
	w, payee := newWorld(t), client.GenerateKey()
	ctx, interrupt := context.WithCancel(t.Context())
	var holding atomic.Bool
	// One row to a transition, and the first is held until the interrupt.
	desk := w.open(w.client, w.desk(count), client.WriterOptions{MaxNotes: 1, OnSign: func(*client.Event) {
		if holding.Load() {
			<-ctx.Done()
		}
	}})
	reports := 0
	got, err := desk.PayRows(ctx, rowsFor(payee, count), func() error { holding.Store(true); return nil }, func(_, _ uint64) {
		reports++
		if reports == 2 { // 513 rows are queued
			interrupt()
		}
	})
	if !errors.Is(err, client.ErrInDoubt) || !errors.Is(err, context.Canceled) || got.Paid > 500 || got.Paid+got.Open != count {
		t.Fatalf("got %+v, %v", got, err)
	}
	if rest := try.Value(desk.PayRows(t.Context(), rowsFor(payee, count)[:520], nil, unwatched)); rest.Earlier != got.Paid || rest.Paid != 520-got.Paid {
		t.Errorf("after %+v, a repeat of the first rows gave %+v", got, rest)
	}
}
