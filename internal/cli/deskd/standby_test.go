package deskd

import (
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// awaitNote waits until the desk has consumed a note of this amount, and returns that transition's number.
func (d *running) awaitNote(amount uint64) uint64 {
	d.w.Helper()
	for event, err := range d.Events(d.w.Context(), 0, true) {
		try.OK(d.w, err)
		for _, note := range event.Received {
			if note.Amount == amount {
				return event.Number
			}
		}
	}
	d.w.Fatal("the desk ended:", d.ended())
	return 0
}

func TestAStandbyListsTheOrdersThatWereNotHandled(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	first := w.start()
	w.send(w.bank, w.key, 1)
	handled := first.awaitNote(1)
	try.OK(t, first.SetBookmark(ctx, handled))
	first.ask(200, "POST /v1/payments", w.order("a", "300"))
	w.send(w.bank, w.key, 2)
	w.send(client.GenerateKey(), w.key, 3)
	try.OK(t, first.SetCursor(ctx, max(first.awaitNote(2), first.awaitNote(3)))) // a look handles nothing
	first.ask(200, "PUT /v1/cursor", `{"number":1}`)
	first.ask(400, "PUT /v1/cursor", `{"number":99}`)

	standby := w.start()
	if got := try.Value(standby.Info(ctx)).Bookmark; got != handled {
		t.Fatalf("the standby's bookmark is %d, want %d", got, handled)
	}
	credited, paid := map[uint64]bool{}, false
	for event, err := range standby.Events(ctx, handled, false) {
		try.OK(t, err)
		if event.Rebuilt {
			t.Errorf("event %d says that notes are missing", event.Number)
		}
		paid = paid || event.PaidElsewhere
		for _, note := range event.Received {
			credited[note.Amount] = note.Credited
		}
	}
	if !maps.Equal(credited, map[uint64]bool{2: true, 3: false}) || !paid {
		t.Errorf("credited %v, paid elsewhere: %t", credited, paid)
	}
	standby.ask(200, "GET /v1/events?follow=false", "")
	standby.awaitMetric("noterelay_desk_unhandled_notes 2")
	try.OK(t, standby.SetBookmark(ctx, try.Value(standby.Info(ctx)).Number))
	standby.awaitMetric("noterelay_desk_unhandled_notes 0")
}

type logText struct {
	sync.Mutex
	text strings.Builder
}

func (l *logText) Write(line []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(line)
}

func TestSoftwareThatNeverSetsTheBookmarkIsWarned(t *testing.T) {
	w := newWorld(t)
	var log logText
	cfg := w.config(t.TempDir())
	cfg.Writer.MaxUnhandled, cfg.Log = 12<<10, slog.New(slog.NewTextHandler(&log, nil)) // four transitions of one note
	d := w.run(cfg)
	for amount := uint64(1); amount <= 4; amount++ {
		w.send(w.bank, w.key, amount)
		d.awaitNote(amount)
	}
	d.expectBalance(1010)
	log.Lock()
	defer log.Unlock()
	if strings.Count(log.text.String(), "fill over half") != 1 {
		t.Errorf("the log does not warn once:\n%s", &log.text)
	}
}

func TestADeskSaysThatItAwaitsTheBookmark(t *testing.T) {
	w := newWorld(t)
	cfg := w.config(t.TempDir())
	cfg.Writer.MaxUnhandled = 1
	d := w.run(cfg)
	w.send(w.bank, w.key, 1)
	d.awaitNote(1)
	w.send(w.bank, w.key, 2)
	d.awaitMetric("noterelay_desk_awaits_bookmark 1")
	info := d.ask(200, "GET /v1/desk", "")
	if info["awaits_bookmark"] != true {
		t.Errorf("the desk says %v", info)
	}
	d.expectBalance(1001)
	d.ask(200, "PUT /v1/bookmark", fmt.Sprintf(`{"number":%v}`, info["number"]))
	d.awaitNote(2)
	if got := d.ask(200, "PUT /v1/bookmark", `{"number":1}`); got["number"] != info["number"] {
		t.Errorf("the bookmark moved back: %v", got)
	}
}
