package client_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
)

// protect gives a desk a recovery key.
func (w *world) protect(desk client.Key) client.RecoveryKey {
	w.t.Helper()
	recovery := recoveryOf(desk)
	writer := w.open(w.client, desk, client.WriterOptions{Recovery: recovery.Secret.Address()})
	try.OK(w.t, errors.Join(writer.Claim(w.t.Context()), writer.Close()))
	return recovery
}

// joinUnprotected returns a desk that has joined an account of its own as earlier releases did, with no recovery key.
func (w *world) joinUnprotected() client.Key {
	desk := client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{desk.Address()}}
	x := &format.Transition{Header: format.Header{Partition: desk.Address(), Number: 1, Account: account.ID(w.Network), Marks: []uint64{0}}, Binding: account}
	ledger.Record(w.Network, desk, x, nil, ledger.Change{}, format.MaxChange)
	x.Sign(w.Network, desk)
	try.OK(w.t, w.client.Submit(w.t.Context(), desk, x))
	return desk
}

func TestJoiningNeedsARecoveryKey(t *testing.T) {
	w, desk := newWorld(t), client.GenerateKey()
	options := client.WriterOptions{Account: &client.Account{Partitions: []client.Address{desk.Address()}}, Accept: client.AcceptAll}
	w.sendFrom(client.GenerateKey(), usd(desk, 5))
	for _, join := range []func(*client.Writer, context.Context) error{(*client.Writer).Claim, (*client.Writer).Receive} {
		writer := try.Value(w.client.OpenWriter(t.Context(), desk, options))
		if err := join(writer, t.Context()); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("joining with none: %v", err)
		}
		_ = writer.Close() // it has stopped
	}
	if head := try.Value(w.client.Head(t.Context(), desk, desk.Address())); head.Number != 0 {
		t.Error("the chain has begun")
	}
}

func TestADeskThatJoinedWithNoRecoveryKeyGoesOn(t *testing.T) {
	w := newWorld(t)
	desk := w.joinUnprotected()
	w.sendFrom(client.GenerateKey(), usd(desk, 5))
	writer := w.writer(w.client, desk, client.WriterOptions{})
	try.OK(t, errors.Join(writer.Receive(t.Context()), writer.Close()))
	key := try.Value(w.client.Recover(t.Context(), w.protect(desk)))
	if held := try.Value(w.client.Balance(t.Context(), key)); !held.Balances.Of("USD").Equals64(5) {
		t.Errorf("it holds %v", held.Balances)
	}
}

func expectDenied(t *testing.T, err error) {
	t.Helper()
	problem, _ := errors.AsType[*client.Problem](err)
	if problem == nil || problem.Reason != wire.Denied {
		t.Fatalf("got %v, want a denial", err)
	}
}

func TestARecoveredDeskAndItsWalletsKeepTheirMoney(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	stolen, shop, wallet, stranger := tr.desks[0], tr.desks[1], client.GenerateKey(), client.GenerateKey()
	recovery := tr.protect(stolen)
	tr.pay(stolen, usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	tr.pay(stolen, usd(stranger, 7))
	thief := tr.open(tr.client, stolen, client.WriterOptions{Credit: &client.Policy{Anyone: true}})
	try.OK(t, thief.Claim(t.Context()))

	path := filepath.Join(t.TempDir(), "new.key")
	try.OK(t, client.SaveKey(path, try.Value(tr.client.Recover(t.Context(), recovery))))
	key := try.Value(client.LoadKey(path))
	if r, _ := thief.Pay(t.Context(), "", usd(stranger, 1)); r.Outcome == client.Saved {
		t.Fatal("the thief still pays")
	}
	_, err := tr.client.Balance(t.Context(), stolen)
	expectDenied(t, err)
	if err := tr.open(tr.client, key, client.WriterOptions{}).Receive(t.Context()); !errors.Is(err, client.ErrNoPolicy) {
		t.Fatalf("the thief's policy stands: %v", err)
	}

	tr.pay(wallet, usd(shop, 30))
	tr.receiveWith(key, client.WriterOptions{Credit: &client.Policy{}}, 0)
	tr.receive(shop, 1)
	tr.expectBalance(shop, deposit+30)
	tr.pay(key, usd(wallet, 5))
	tr.awaitUSD(wallet, 75)

	third := try.Value(tr.client.Recover(t.Context(), recovery))
	_, err = tr.client.Balance(t.Context(), key)
	expectDenied(t, err)
	tr.expectBalance(third, deposit-112)
	try.Value(tr.client.Audit(t.Context(), shop, tr.account, nil, nil))
}

func TestARecoveryPassesOverAThiefsGarbage(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	stolen := tr.desks[0]
	recovery := tr.protect(stolen)
	public := format.Public{Keep: &format.Keep{}, Custody: format.Custody{Recovery: recovery.Secret.Address()}}
	for _, garbage := range []string{"short", "long enough to have a salt and a tag, and no sense"} {
		last := try.Value(tr.client.Head(t.Context(), stolen, stolen.Address()))
		x := &format.Transition{Header: last, Change: append(public.Bytes(), garbage...)}
		x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
		x.Sign(tr.Network, stolen)
		try.OK(t, tr.client.Submit(t.Context(), stolen, x))
	}
	key := try.Value(tr.client.Recover(t.Context(), recovery))
	tr.pay(key, usd(client.GenerateKey(), 1))
	tr.expectBalance(key, deposit-1)
}

func TestNoRecordOfAThiefStopsARecoveredDesk(t *testing.T) {
	wallet, shortTags := client.GenerateKey(), uint64(1000)
	heldFor := func(to client.Address) ledger.Edit {
		return ledger.Edit{Key: money.HeldTable + string(to[:]), Value: client.HeldReturn(client.Payment{To: to, Asset: "USD", Amount: 5})}
	}
	for name, edit := range map[string]ledger.Edit{
		"a debt that is no sum":        {Key: ledger.OwedKey(wallet.Address(), "USD"), Value: []byte{0xff}},
		"a held return with no payer":  {Key: ledger.HeldPrefix, Value: []byte{1}},
		"a held return with no sense":  {Key: ledger.HeldKey(wallet.Address(), 1, 0), Value: []byte{1}},
		"a held answer with no payer":  {Key: money.HeldTable, Value: []byte{1}},
		"a held answer with no sense":  {Key: heldFor(wallet.Address()).Key, Value: []byte{1}},
		"a held return to no key":      heldFor(client.Address{}),
		"tags that end in part of one": {Key: ledger.TagsKey(shortTags), Value: []byte{1}},
	} {
		t.Run(name, func(t *testing.T) {
			tr := newTreasury(newWorld(t), 1)
			stolen := tr.desks[0]
			recovery := tr.protect(stolen)
			last := try.Value(tr.client.Head(t.Context(), stolen, stolen.Address()))
			x := &format.Transition{Header: last, Change: format.Public{Custody: format.Custody{Recovery: recovery.Secret.Address()}}.Bytes()}
			x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
			change := ledger.Change{Balances: try.Value(tr.client.Balance(t.Context(), stolen)).Balances, Registered: true, Edits: []ledger.Edit{edit}}
			ledger.Record(tr.Network, stolen, x, nil, change, format.MaxChange)
			x.Sign(tr.Network, stolen)
			try.OK(t, tr.client.Submit(t.Context(), stolen, x))
			origin := &client.Origin{Partition: stolen.Address(), Number: shortTags}
			tr.forge(client.GenerateKey(), forgery{stolen.Address(), 5, client.Route{Returns: origin}})

			key := try.Value(tr.client.Recover(t.Context(), recovery))
			tr.receiveWith(key, client.WriterOptions{Credit: &client.Policy{}}, 1)
			tr.pay(key, usd(wallet, 10))
			tr.awaitUSD(wallet, 10)
			tr.pay(wallet, usd(key, 10))
			tr.receive(key, 1)
			tr.expectBalance(key, deposit)
			if tr.owes(key) {
				t.Error("the thief's record is still a debt")
			}
		})
	}
}

func TestAStateFolderOutlivesItsKey(t *testing.T) {
	tr, wallet := newTreasury(newWorld(t), 1), client.GenerateKey()
	key, recovery, state := tr.desks[0], recoveryOf(tr.desks[0]), t.TempDir()
	for step := range 4 {
		options := client.WriterOptions{State: state}
		if step == 0 {
			options.Recovery = recovery.Secret.Address()
		}
		if step == 2 {
			key = try.Value(tr.client.Recover(t.Context(), recovery))
		}
		writer := tr.open(tr.client, key, options)
		expect(t, result(writer.Pay(t.Context(), "once", usd(wallet, 10))), client.Saved)
		expect(t, result(writer.Pay(t.Context(), "", usd(wallet, 1))), client.Saved)
		try.OK(t, writer.Close())
	}
	tr.expectBalance(key, deposit-14)
}

func TestOnlyTheNamedRecoveryKeyCounts(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	desk := tr.joinUnprotected()
	other := client.NewRecoveryKey(desk)
	if _, err := tr.client.Recover(t.Context(), other); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a chain with no recovery key: %v", err)
	}
	tr.protect(desk)
	_, err := tr.client.Recover(t.Context(), other)
	expectDenied(t, err)
	for _, key := range []client.Key{desk, client.GenerateKey()} {
		writer := tr.open(tr.client, key, client.WriterOptions{Recovery: other.Secret.Address()})
		if err := writer.Claim(t.Context()); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("naming a second recovery key, or a wallet's: %v", err)
		}
	}
}
