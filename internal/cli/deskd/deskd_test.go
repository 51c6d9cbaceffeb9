package deskd

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheDescriptionListsExactlyTheRoutesAndCodes(t *testing.T) {
	try.OK(t, spec().Validate(t.Context()))
	var described []string
	for path, item := range spec().Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	slices.Sort(described)
	if served := slices.Sorted(maps.Keys(new(api).routes())); !slices.Equal(served, described) {
		t.Errorf("served %v, described %v", served, described)
	}
	var codes []any
	for _, kind := range failures {
		codes = append(codes, kind.Code)
	}
	if listed := spec().Components.Schemas["Failure"].Value.Properties["code"].Value.Enum; !slices.Equal(codes, listed) {
		t.Errorf("the codes are %v, and described as %v", codes, listed)
	}
}

func TestAnIDPaysOnce(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	first := d.ask(200, "POST /v1/payments", w.order("a", "300"))
	if again := d.ask(200, "POST /v1/payments", w.order("a", "300")); !reflect.DeepEqual(first, again) {
		t.Errorf("got %v, and then %v", first, again)
	}
	d.ask(409, "POST /v1/payments", w.order("a", "301"))
	if got := d.ask(422, "POST /v1/payments", w.order("b", "701")); got["code"] != "overdraft" || got["outcome"] != "refused" {
		t.Errorf("an overdraft got %v", got)
	}
	d.ask(200, "GET /v1/balances", "")
	d.expectBalance(700)

	d.ask(200, "PUT /v1/bookmark", `{"number":3}`)
	if got := d.ask(200, "GET /v1/desk", ""); got["bookmark"] != 3.0 || got["number"] != first["number"].(float64)+1 { // the refusal is a transition
		t.Errorf("the desk says %v", got)
	}
	d.ask(204, "POST /v1/stop", "")
	try.OK(t, d.ended())
}

func TestBadRequestsPayNothing(t *testing.T) {
	w := newWorld(t)
	d, good := w.start(), w.order("a", "1")
	for _, body := range []string{
		"", "[]", "null", good + good, w.order("", "1"), w.order("\xff", "1"), w.order(strings.Repeat("x", 257), "1"),
		w.order("a", ""), w.order("a", "-1"), w.order("a", "1.5"), w.order("a", "18446744073709551616"),
		strings.Replace(good, `"1"`, "1", 1), strings.Replace(good, `"nr`, `"nra`, 1), strings.Replace(good, "asset", "asest", 1),
		strings.Replace(good, "USD", "U D", 1), strings.Replace(good, "{", `{"memo":"a","memo_base64":"YQ==",`, 1),
		strings.Replace(good, "{", `{"memo":"`+strings.Repeat("x", client.MaxMemo+1)+`",`, 1), good + strings.Repeat(" ", maxBody),
		w.order(`s\ud800`, "1"), strings.Replace(good, "}", `,"AMOUNT":"88"}`, 1), strings.Replace(good, "}", `,"amount":"88"}`, 1),
		strings.Replace(good, `"id"`, `"ID"`, 1), strings.Replace(good, `"id":"a"`, `"id":null`, 1),
	} {
		d.ask(400, "POST /v1/payments", body)
	}
	pastHead := "after=" + strconv.FormatUint(try.Value(w.client.Head(t.Context(), w.key, w.key.Address())).Number+1, 10)
	for _, query := range []string{"after=x", "after=99", "follow=maybe", "since=1", pastHead, pastHead + "&follow=false", "after=0&after=99"} {
		d.ask(400, "GET /v1/events?"+query, "")
	}
	d.ask(400, "PUT /v1/bookmark", `{}`)
	d.ask(400, "PUT /v1/bookmark", `{"number":99}`)
	d.ask(400, "PUT /v1/bookmark", `{"number":1,"Number":2}`)
	d.expectBalance(1000)
}

func TestOnlyLocalProgramsWithTheSecretAreServed(t *testing.T) {
	w := newWorld(t)
	d := w.start()
	for route := range new(api).routes() {
		d.ask(403, route, w.order("a", "1"), "Origin", d.URL)
		d.ask(403, route, w.order("a", "1"), "Sec-Fetch-Site", "same-site")
		d.ask(403, route, w.order("a", "1"), "Host", "rebound.invalid")
		if !unguarded[route] {
			d.ask(401, route, w.order("a", "1"), "Authorization", "")
			d.ask(401, route, w.order("a", "1"), "Authorization", "Bearer "+d.Secret[1:])
		}
	}
	d.ask(200, "GET /openapi.json", "", "Authorization", "")
	d.ask(204, "GET /healthz", "", "Authorization", "")
	d.ask(200, "GET /metrics", "", "Authorization", "")
	if len(unguarded) != 3 {
		t.Errorf("these need no secret: %v", unguarded)
	}
	if mode := try.Value(os.Stat(d.SecretFile)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the secret's mode is %v", mode)
	}

	cfg := w.config(d.State)
	cfg.Listen = ":0"
	if err := Run(t.Context(), cfg); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("listening beyond loopback: %v", err)
	}
	try.OK(t, os.Chmod(d.SecretFile, 0o604))
	if err := Run(t.Context(), w.config(d.State)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a secret that every user can read: %v", err)
	}
	d.expectBalance(1000) // and neither mistake stopped the running desk
}

func TestOnlyTheAccountAndListedSendersAreCredited(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	d, stranger := w.start(), client.GenerateKey()
	w.send(w.bank, w.key, 1)
	w.send(stranger, w.key, 20)
	w.send(w.other, w.key, 300) // a fellow desk's direct note debits nothing either
	w.send(stranger, stranger, 4000)
	for amount, from := range map[uint64]client.Key{4000: stranger, 500: w.other} {
		writer := try.Value(w.client.OpenWriter(ctx, from, client.WriterOptions{Accept: client.AcceptAll}))
		try.OK(t, writer.Receive(ctx))
		try.Value(writer.Pay(ctx, "", usd(w.key, amount)))
		try.OK(t, writer.Close())
	}
	try.OK(t, w.client.SendNotes(ctx, client.Opaque(w.Network, w.key.Address(), []byte("junk")))[0].Err)

	credited := map[uint64]bool{}
	for event, err := range d.Events(ctx, 0, true) {
		try.OK(t, err)
		for _, note := range event.Received {
			credited[note.Amount] = note.Credited
		}
		if len(credited) == 6 {
			break
		}
	}
	if want := map[uint64]bool{0: false, 1: true, 20: false, 300: false, 4000: false, 500: true}; !maps.Equal(credited, want) {
		t.Errorf("credited %v", credited)
	}
	d.ask(200, "GET /v1/events?follow=false", "")
	d.expectBalance(1501)
}

func TestTheStreamResumesAfterARestart(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	cfg, binary := w.config(t.TempDir()), client.Payment{To: w.other.Address(), Memo: []byte{0xff, 0}}
	first := w.run(cfg)
	seen := try.Value(first.Pay(ctx, "a", usd(w.other, 1))).Number
	try.Value(first.Pay(ctx, "b", binary))
	second := w.run(cfg) // which needs the first to let go of the folder
	try.OK(t, first.ended())
	try.Value(second.Pay(ctx, "c", usd(w.other, 1)))
	var paid []Paid
	for event, err := range second.Events(ctx, seen, false) {
		try.OK(t, err)
		paid = append(paid, event.Paid...)
	}
	if len(paid) != 2 || paid[0].ID != "b" || paid[1].ID != "c" || !bytes.Equal(paid[0].Raw(), binary.Memo) {
		t.Errorf("resumed with %+v", paid)
	}
	second.ask(200, "GET /v1/events?follow=false", "")
}

func TestAStandbyTakesOverAndAnIdleDeskNotices(t *testing.T) {
	w := newWorld(t)
	first := w.start()
	paid := first.ask(200, "POST /v1/payments", w.order("a", "300"))
	standby := w.start()
	if again := standby.ask(200, "POST /v1/payments", w.order("a", "300")); !reflect.DeepEqual(paid, again) {
		t.Errorf("got %v, and then %v", paid, again)
	}
	standby.ask(200, "POST /v1/payments", w.order("b", "1"))
	if err := first.ended(); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the first desk ended with %v", err)
	}
	standby.expectBalance(699)
}

func TestAFencedDeskLeavesAPaymentInDoubt(t *testing.T) {
	w := newWorld(t)
	first, standby := w.start(), w.start()
	if got := first.ask(503, "POST /v1/payments", w.order("a", "1")); got["outcome"] != "in_doubt" {
		t.Errorf("got %v", got)
	}
	standby.ask(200, "POST /v1/payments", w.order("a", "1"))
	standby.expectBalance(999)
}

func TestADeskOutlastsAnOutage(t *testing.T) {
	w := newWorld(t)
	cfg := w.config(t.TempDir())
	cfg.Client = w.Client(client.Options{Timeout: 3 * time.Second})
	t.Cleanup(cfg.Client.Close)
	d := w.run(cfg)
	w.Stop(0, 1, 2)
	if result, _ := d.Pay(t.Context(), "a", usd(w.other, 0)); result.Outcome == client.Saved {
		t.Fatal("a payment was saved with no majority")
	}
	d.awaitMetric("noterelay_desk_healthy 0")
	d.ask(503, "GET /healthz", "")
	w.Restart(0, 1, 2)
	w.AwaitVoting()
	w.send(w.bank, w.key, 5)
	for event, err := range d.Events(t.Context(), 0, true) {
		try.OK(t, err)
		if event.Balances["USD"] == "1005" {
			d.awaitMetric("noterelay_desk_healthy 1")
			d.awaitMetric(`noterelay_desk_notes_total{credited="true"} 1`)
			return
		}
	}
	t.Fatal("the desk ended:", d.ended())
}
