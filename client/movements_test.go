package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/testnet/try"
)

// expectMovements reads a chain from the key alone. It compares no ids of notes, places or times.
func (w *world) expectMovements(key client.Key, want ...client.Movement) {
	w.t.Helper()
	var got []client.Movement
	for _, posting := range try.All(w.client.Postings(w.t.Context(), key, 0, 0)) {
		if posting.Incomplete || len(posting.Adjusted) > 0 || time.Since(posting.Time) > time.Hour {
			w.t.Errorf("got %+v", posting)
		}
		for _, m := range posting.Movements {
			m.Place, m.Note, m.Ref, m.Entry, m.Time = nil, client.NoteID{}, client.Ref{}, 0, time.Time{}
			got = append(got, m)
		}
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("got %+v\nwant %+v", got, want)
	}
}

func moved(kind client.MovementKind, party client.Key, amount uint64, id string) client.Movement {
	return client.Movement{Kind: kind, Party: party.Address(), Asset: "USD", Amount: amount, ID: id}
}

// inAccount returns a movement that an advice told of.
func (tr *treasury) inAccount(kind client.MovementKind, party client.Key, amount uint64) client.Movement {
	m := moved(kind, party, amount, "")
	m.Treasury = tr.account.ID(tr.Network)
	return m
}

func TestAChainRecordsEachMovement(t *testing.T) {
	tr, wallet, stranger := newTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
	payroll, shop, drawn := tr.desks[0], tr.desks[1], client.NewPayID()
	writer := tr.open(tr.client, payroll, client.WriterOptions{})
	batch := try.Value(writer.PayAll(t.Context(), "wages", usd(wallet, 300), usd(shop, 20), usd(tr.bank, 5)))
	try.OK(t, writer.Close())
	tr.awaitUSD(wallet, 300)
	tr.receive(shop, 1)
	expect(t, result(tr.open(tr.client, wallet, client.WriterOptions{}).Pay(t.Context(), drawn, usd(shop, 70))), client.Saved)
	tr.receive(wallet, 0)
	tr.receive(shop, 1)
	tr.sendFrom(stranger, usd(shop, 9))
	tr.receive(shop, 1)

	funds := moved(client.MovementReceived, tr.bank, deposit, "")
	purchase, junk := moved(client.MovementReceived, wallet, 70, ""), moved(client.MovementSentBack, stranger, 9, "")
	funds.Direct, junk.Direct, purchase.Via = true, true, tr.home(wallet).Address()
	tr.expectMovements(payroll, funds, moved(client.MovementPaid, wallet, 300, "wages"), moved(client.MovementPaid, shop, 20, "wages"),
		moved(client.MovementPaid, tr.bank, 5, "wages"))
	tr.expectMovements(wallet, tr.inAccount(client.MovementReceived, payroll, 300), tr.inAccount(client.MovementPaid, shop, 70))
	tr.expectMovements(tr.home(wallet), moved(client.MovementReceived, payroll, 300, ""), moved(client.MovementPaid, shop, 70, ""))
	tr.expectMovements(shop, funds, moved(client.MovementReceived, payroll, 20, ""), purchase, junk)

	postings := try.All(tr.client.Postings(t.Context(), payroll, batch.Number-1, batch.Number))
	if len(postings) != 1 || len(postings[0].Adjusted) > 0 || postings[0].Movements[2].Note != batch.NoteIDs[2] {
		t.Errorf("the batch alone reads as %+v", postings)
	}
}

func TestGoAndTypeScriptReadEachOthersMovements(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t, withWeb), 1), client.GenerateKey()
	phone, desk := tr.newDevice(), tr.desks[0]
	tr.pay(desk, usd(wallet, 300))
	tr.inbox(wallet, 1)
	phone.call("collect", wallet, "", client.Payment{})
	phone.call("pay", wallet, "by phone", usd(desk, 1))
	expect(t, result(tr.open(tr.client, wallet, client.WriterOptions{}).Pay(t.Context(), "by command", usd(desk, 2))), client.Saved)
	tr.receive(wallet, 0)
	tr.expectMovements(wallet, tr.inAccount(client.MovementReceived, desk, 300), tr.inAccount(client.MovementPaid, desk, 1), tr.inAccount(client.MovementPaid, desk, 2))
	want := []string{fmt.Sprintf("received %v 300 ", desk.Address()), fmt.Sprintf("paid %v 1 ", desk.Address()), fmt.Sprintf("paid %v 2 ", desk.Address())}
	if got := phone.call("history", wallet, "", client.Payment{}).Entries; !slices.Equal(got, want) {
		t.Errorf("TypeScript reads %q", got)
	}
}

func TestAThiefCannotHideAMovement(t *testing.T) {
	tr, payee := newTreasury(newWorld(t), 1), client.GenerateKey()
	stolen := tr.desks[0]
	recovery := tr.protect(stolen)
	balances := try.Value(tr.client.Balance(t.Context(), stolen)).Balances
	var spoilt []uint64
	for _, record := range [][]byte{(&movement.Record{Time: time.Now()}).Encode(nil), []byte("no sense"), nil} {
		last := try.Value(tr.client.Head(t.Context(), stolen, stolen.Address()))
		x := &format.Transition{Header: last, Change: format.Public{Custody: format.Custody{Recovery: recovery.Secret.Address()}}.Bytes()}
		x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
		try.OK(t, balances.Debit("USD", 100))
		ledger.Record(tr.Network, stolen, x, nil, ledger.Change{Balances: balances, Registered: true, Movements: record}, format.MaxChange)
		x.Sign(tr.Network, stolen)
		try.OK(t, tr.client.Submit(t.Context(), stolen, x))
		spoilt = append(spoilt, x.Number)
	}
	key := try.Value(tr.client.Recover(t.Context(), recovery))
	tr.pay(key, usd(payee, 1))
	var amounts []uint64
	for _, posting := range try.All(tr.client.Postings(t.Context(), key, 0, 0)) {
		if shows := posting.Incomplete || posting.Adjusted["USD"].String() == "-100"; shows != slices.Contains(spoilt, posting.Number) {
			t.Errorf("got %+v, and the thief wrote %v", posting, spoilt)
		}
		for _, m := range posting.Movements {
			amounts = append(amounts, m.Amount)
		}
	}
	if !slices.Equal(amounts, []uint64{deposit, 1}) {
		t.Errorf("the new key reads the amounts %v", amounts)
	}
}
