package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskWithNoAcceptConsumesNothing(t *testing.T) {
	w, ctx, key := newWorld(t), t.Context(), client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{key.Address()}}
	w.send(usd(key, 5))

	founder := w.open(w.client, key, client.WriterOptions{Account: account})
	if err := founder.Receive(ctx); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a new desk got %v", err)
	}
	try.OK(t, w.writer(w.client, key, client.WriterOptions{Account: account}).Claim(ctx))
	standby := w.open(w.client, key, client.WriterOptions{}) // learns its account from the chain
	if err := standby.Follow(ctx); !errors.Is(err, client.ErrInvalid) || !errors.Is(standby.Err(), client.ErrInvalid) {
		t.Fatalf("a standby got %v, and stopped with %v", err, standby.Err())
	}
	w.expectBalance(key, 0)

	try.OK(t, w.writer(w.client, key, client.WriterOptions{Accept: client.AcceptAll}).Receive(ctx))
	w.expectBalance(key, 5)
}

func TestAcceptFromCreditsOnlyWhatIsBacked(t *testing.T) {
	account, bank, stranger := client.Hash{1}, client.Address{1}, client.Address{2}
	for name, c := range map[string]struct {
		account client.Hash
		note    client.Incoming
		want    bool
	}{
		"a message":                 {account, client.Incoming{From: stranger}, true},
		"a listed sender":           {account, client.Incoming{From: bank, Amount: 1}, true},
		"a colleague":               {account, client.Incoming{From: stranger, Amount: 1, Stamp: &client.Stamp{Account: account}}, true},
		"a direct note":             {account, client.Incoming{From: stranger, Amount: 1}, false},
		"another account's desk":    {account, client.Incoming{From: stranger, Amount: 1, Stamp: &client.Stamp{Account: client.Hash{2}}}, false},
		"one lone chain to another": {client.Hash{}, client.Incoming{From: stranger, Amount: 1, Stamp: &client.Stamp{}}, false},
	} {
		if got := client.AcceptFrom(c.account, bank)(&c.note); got != c.want {
			t.Errorf("%s: credited is %v", name, got)
		}
	}
}

func TestADeskWithAnAcceptOwesItsListedBankNothing(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	recovery, options := tr.protect(tr.desks[0]), client.WriterOptions{Accept: client.AcceptFrom(client.Hash{}, tr.bank.Address())}
	try.Value(tr.open(tr.client, tr.desks[0], options).Pay(t.Context(), "", usd(tr.bank, 100)))
	key := try.Value(tr.client.Recover(t.Context(), recovery))
	expect(t, result(tr.open(tr.client, key, options).Pay(t.Context(), "too early", usd(tr.bank, 7))), client.Refused)
	tr.expectNoDebts(key)
}

func TestNoAcceptCreditsAFellowDesksDirectNote(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	tr.sendFrom(tr.desks[1], usd(tr.desks[0], 100))
	tr.receiveWith(tr.desks[0], client.WriterOptions{Accept: client.AcceptAll}, 1)
	tr.expectBalance(tr.desks[0], deposit)
}
