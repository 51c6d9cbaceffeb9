package deskd

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// newMarket runs a desk with 1,000 EUR, and another with 1,000 USD, in an account with a teller.
func newMarket(t *testing.T) (maker, taker *running) {
	w, ctx := newWorld(t), t.Context()
	desks, teller := []client.Key{client.GenerateKey(), client.GenerateKey()}, client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{desks[0].Address(), desks[1].Address(), teller.Address()}}
	account.Tellers.Addresses = []client.Address{teller.Address()}
	host := try.Value(w.client.OpenWriter(ctx, teller, client.WriterOptions{Account: account, Recovery: client.GenerateKey().Address()}))
	t.Cleanup(host.Crash)
	try.OK(t, host.Claim(ctx))
	go func() { _ = host.Follow(ctx) }() // a teller that stops fails whatever waits for it
	var started []*running
	for i, asset := range []string{"EUR", "USD"} {
		deposit := client.Payment{To: desks[i].Address(), Asset: asset, Amount: 1000}
		try.OK(t, w.client.SendNotes(ctx, try.Value(client.Seal(w.Network, w.bank, deposit)))[0].Err)
		w.join(desks[i], account)
		w.key = desks[i]
		started = append(started, w.start())
	}
	return started[0], started[1]
}

const euros = `{"id":"q1","amount":"800","asset":"EUR","want":"1000","for":"USD","life_ms":3600000}`

// trades returns what the desk's events say of trades, and checks them against the description.
func (d *running) trades() (told []string) {
	d.ask(200, "GET /v1/events?follow=false", "")
	for _, event := range try.All(d.Events(d.w.Context(), 0, false)) {
		for _, n := range event.Paid {
			told = append(told, fmt.Sprint(n.Trade.Kind, " ", n.Amount, n.Asset, n.Text, " ", n.Trade.ID))
		}
		for _, n := range event.Received {
			if n.Trade != nil {
				told = append(told, fmt.Sprint(n.Trade.Kind, " ", n.Amount, n.Asset, " ", n.Trade.Gave, n.Trade.GaveAsset, " ", n.Trade.ID))
			}
		}
	}
	return told
}

func TestDesksTradeThroughTheirAPIs(t *testing.T) {
	maker, taker := newMarket(t)
	stale := maker.ask(200, "POST /v1/offers", euros)["offer"].(map[string]any)
	maker.ask(409, "POST /v1/offers", strings.Replace(euros, "1000", "1001", 1))
	maker.ask(422, "POST /v1/offers", strings.Replace(euros, "q1", "q2", 1))
	if ended := maker.ask(200, "PATCH /v1/offers", `{"quotes":[{"offer":"q1","want":"1600"},{"offer":"q3","life_ms":5}]}`)["ended"]; fmt.Sprint(ended) != "[q3]" {
		t.Errorf("these have ended: %v", ended)
	}
	var link any
	for end := time.Now().Add(time.Minute); link == nil && time.Now().Before(end); { // a look may overtake the list
		for _, offer := range taker.ask(200, fmt.Sprint("GET /v1/offers?maker=", stale["maker"]), "")["offers"].([]any) {
			if offer := offer.(map[string]any); offer["want"] == "1600" {
				link = offer["link"]
			}
		}
	}
	take := func(id string, link any) string { return fmt.Sprintf(`{"id":%q,"link":%q,"amount":"100"}`, id, link) }
	taker.ask(422, "POST /v1/takes", take("stale", stale["link"]))
	if found := taker.ask(200, "GET /v1/payments?id=stale", ""); found["outcome"] != "refused" {
		t.Errorf("the lookup of a refused take says %v", found)
	}
	traded := taker.ask(200, "POST /v1/takes", take("t1", link))
	if again := taker.ask(200, "POST /v1/takes", take("t1", link)); traded["got"] != "50" || fmt.Sprint(again) != fmt.Sprint(traded) {
		t.Errorf("got %v, and then %v", traded, again)
	}
	if done := maker.ask(200, "DELETE /v1/offers?offer=q1", ""); done["released"] != "750" {
		t.Errorf("the cancel comes to %v", done)
	}
	maker.ask(422, "DELETE /v1/offers?offer=q3", "")
	unknown := try.Value(client.ParseOfferLink(link.(string)))
	unknown.Ref[0]++
	maker.ask(422, "DELETE /v1/offers?offer="+unknown.String(), "")
	maker.ask(422, "PATCH /v1/offers", `{"quotes":[{"offer":"q1","want":"5"}]}`)
	if left := maker.ask(200, "GET /v1/offers", ""); fmt.Sprint(left) != "map[offers:[]]" {
		t.Errorf("these are left: %v", left)
	}
	id := traded["trade_id"].(string)
	if got := maker.trades(); !slices.Equal(got, []string{"offer 800EUR ", "fill 100USD 50EUR " + id, "release 750EUR 0 "}) {
		t.Errorf("the maker's events have %q", got)
	}
	if got := taker.trades(); len(got) != 4 || !slices.Equal(got[1:], []string{"refusal 100USD 0 ", "take 100USD " + id, "fill 50EUR 100USD " + id}) {
		t.Errorf("the taker's events have %q", got)
	}
	maker.expectBalance(100)
	taker.expectBalance(900)
}

func TestAWrongRequestToTradeMovesNothing(t *testing.T) {
	maker, taker := newMarket(t)
	for _, change := range [][2]string{
		{`"q1"`, `""`}, {`"800"`, `800`}, {`"800"`, `"0"`}, {`"1000"`, `"1.5"`}, {`USD`, `EUR`}, {`3600000`, `0`}, {`3600000`, `604800001`}, {`3600000`, `4294967297`},
		{`}`, `,"taker":""}`}, {`}`, `,"whole":true}`},
	} {
		maker.ask(400, "POST /v1/offers", strings.Replace(euros, change[0], change[1], 1))
	}
	link := maker.ask(200, "POST /v1/offers", euros)["offer"].(map[string]any)["link"].(string)
	for _, rest := range []string{`x","amount":"5"`, `"`, `","amount":"1"`, `","amount":"5","least":""`, `","amount":"5","least":"0"`} {
		taker.ask(400, "POST /v1/takes", `{"id":"t1","link":"`+link+rest+`}`)
	}
	for _, quotes := range []string{``, `{"offer":"q1"}`, `{"want":"5"}`, `{"offer":"q1","want":"5","life_ms":0}`, `{"offer":"q1","want":"","life_ms":5}`} {
		maker.ask(400, "PATCH /v1/offers", `{"quotes":[`+quotes+`]}`)
	}
	for _, route := range []string{"DELETE /v1/offers", "DELETE /v1/offers?id=q1", "GET /v1/offers?maker=", "GET /v1/offers?maker=nobody"} {
		maker.ask(400, route, "")
	}
	if got := append(maker.trades(), taker.trades()...); !slices.Equal(got, []string{"offer 800EUR "}) {
		t.Errorf("the events have %q", got)
	}
}
