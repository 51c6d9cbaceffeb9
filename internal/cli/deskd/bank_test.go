package deskd

import (
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// newBank runs a bank, and a desk with 1,000 USD of the treasury that names it.
func newBank(t *testing.T) (bank, desk *running) {
	w, teller, key := newWorld(t), client.GenerateKey(), client.GenerateKey()
	w.key = client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{w.key.Address(), teller.Address()}}
	account.Tellers.Addresses, account.Banks = []client.Address{teller.Address()}, []client.Address{key.Address()}
	w.join(teller, account)
	w.send(w.bank, w.key, 1000)
	w.join(w.key, account)

	network, id := w.Network.Afresh(), account.ID(w.Network)
	network.Trusted = []client.Hash{id}
	network.Tellers = map[client.Hash][]client.Address{id: account.Tellers.Addresses}
	cfg, state := w.config(t.TempDir()), t.TempDir()
	cfg.Client = try.Value(client.New(network, w.Token, client.Options{Timeout: cfg.Timeout}))
	t.Cleanup(cfg.Client.Close)
	cfg.Key, cfg.Writer = key, client.WriterOptions{State: state, Bank: true}
	cfg.Board = NewBoard(w.Network, key.Address(), state)
	return w.run(cfg), w.start()
}

// awaitKind returns the first note of a kind that the service consumes.
func (d *running) awaitKind(kind string) Received {
	for event, err := range d.Events(d.w.Context(), 0, true) {
		try.OK(d.w, err)
		if i := slices.IndexFunc(event.Received, func(n Received) bool { return n.Kind == kind }); i >= 0 {
			return event.Received[i]
		}
	}
	d.w.Fatal("the events have ended")
	return Received{}
}

func TestABanksAPIIsAsDescribed(t *testing.T) {
	bank, desk := newBank(t)
	order := func(id string, to any, amount int) string {
		return fmt.Sprintf(`{"id":%q,"to":"%v","amount":"%d","asset":"USD"}`, id, to, amount)
	}
	toDesk, toBank := desk.w.key.Address(), bank.ask(200, "GET /v1/desk", "")["address"]
	made := bank.ask(200, "POST /v1/deposits", order("a", toDesk, 50))
	if got := desk.awaitKind(Deposit); !got.Credited || got.Ref.String() != made["ref"] {
		t.Errorf("the desk has %+v of %v", got, made)
	}
	bank.ask(409, "POST /v1/deposits", order("a", toDesk, 51))
	bank.ask(400, "POST /v1/deposits", order("b", toDesk, 0))
	desk.ask(400, "POST /v1/deposits", order("b", toDesk, 5))

	desk.ask(200, "POST /v1/payments", order("fee", toBank, 30))
	payout := bank.awaitKind(CashOut).NoteID
	bank.ask(404, "POST /v1/settlements", fmt.Sprintf(`{"payout":"%v"}`, made["note_id"]))
	bank.ask(400, "POST /v1/returns", fmt.Sprintf(`{"payout":"%v"}`, payout))
	bank.ask(200, "POST /v1/settlements", fmt.Sprintf(`{"payout":"%v"}`, payout))
	if got := desk.awaitKind(Settlement); got.Credited || got.Amount != 30 {
		t.Errorf("the desk has %+v", got)
	}
	bank.ask(200, "POST /v1/returns", fmt.Sprintf(`{"payout":"%v","reason":"closed"}`, payout))

	for _, service := range []*running{bank, desk} {
		service.ask(200, "GET /v1/events?follow=false", "")
	}
}
