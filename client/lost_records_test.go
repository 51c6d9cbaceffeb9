package client_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/testnet/try"
)

// lostID returns an id whose record is on the node that losing restores.
func (w *world) lostID(key client.Key, name string) string {
	for i := 0; ; i++ {
		if id := fmt.Sprint(name, i); w.nodeOf(keyed.RecordKey(w.Network, key, id)) == restored {
			return id
		}
	}
}

func TestAnOrderIsNotPaidFromAnotherSourceIfItsRecordAndItsAdviceAreLost(t *testing.T) {
	for _, creditIsLost := range []bool{false, true} {
		t.Run(fmt.Sprint("credit is lost: ", creditIsLost), func(t *testing.T) {
			w, ctx := newHalvedWorld(t), t.Context()
			desk, inGo, inTypeScript := w.keyOn(spared), w.keyOn(restored), w.keyOn(restored)
			keys, rent := []client.Key{inGo, inTypeScript}, usd(w.keyOn(spared), 100)
			for _, key := range keys {
				w.send(usd(key, 1000))
				w.receiveWith(key, client.WriterOptions{Accept: client.AcceptAll}, 1)
			}
			tr := foundWith(w, 1, desk, w.keyOn(spared))
			credit := func() {
				for _, key := range keys {
					tr.pay(desk, usd(key, 100))
					tr.awaitUSD(key, 1100)
				}
			}
			if !creditIsLost {
				credit()
			}
			w.losing(func() {
				if creditIsLost {
					credit()
				}
				for _, key := range keys { // which empties the account
					expect(t, result(tr.device(key).Pay(ctx, w.lostID(key, "rent"), rent)), client.Saved)
				}
			})
			for _, key := range keys {
				w.reconcile(key)
			}
			tr.awaitUSD(inTypeScript, 1000)
			if !creditIsLost {
				tr.awaitUSD(inGo, 1000)
			}
			expect(t, result(tr.device(inGo).Pay(ctx, w.lostID(inGo, "rent"), rent)), client.Saved)
			tr.newDevice().call("pay", inTypeScript, w.lostID(inTypeScript, "rent"), rent)
			for i, key := range keys {
				if got := try.Value(tr.client.Balance(ctx, key)).Balances.Of("USD"); !got.Equals64(1000) {
					t.Errorf("wallet %d has %v after its repeat", i, got)
				}
			}
		})
	}
}

func TestAnIDThatHasLostItsRecordPaysNoMoreFromTheOwnBalance(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	desk, inGo, inTypeScript := w.keyOn(spared), w.keyOn(restored), w.keyOn(restored)
	keys, rent := []client.Key{inGo, inTypeScript}, usd(w.keyOn(spared), 10)
	for _, key := range keys {
		w.send(usd(key, 1000))
		w.receiveWith(key, client.WriterOptions{Accept: client.AcceptAll}, 1)
	}
	tr := foundWith(w, 1, desk, w.keyOn(spared))
	w.losing(func() { // with the advices, so only the teller knows
		for _, key := range keys {
			tr.pay(desk, usd(key, 100))
			tr.awaitUSD(key, 1100)
			expect(t, result(tr.device(key).Pay(ctx, w.lostID(key, "rent"), rent)), client.Saved)
		}
	})
	for _, key := range keys {
		w.reconcile(key)
	}
	rent.From = client.OwnBalance
	phone, page := tr.device(inGo), tr.newDevice()
	for _, name := range []string{"rent", "new"} {
		expect(t, result(phone.Pay(ctx, w.lostID(inGo, name), rent)), client.Saved)
		page.call("pay", inTypeScript, w.lostID(inTypeScript, name), rent)
	}
	for i, key := range keys {
		tr.awaitUSD(key, 1080)
		if got := try.Value(tr.client.Balance(ctx, key)).Accounts[0].Balances.Of("USD"); !got.Equals64(90) {
			t.Errorf("wallet %d has %v in its account", i, got)
		}
	}
}

func TestAFutureDesksBalanceOpensNoAccountAfterARecovery(t *testing.T) {
	tr, path := newTreasury(newWorld(t), 1), filepath.Join(t.TempDir(), "desk.key")
	tr.recoverFromThreeLostDisks()
	try.OK(t, files.WriteKey(path, client.GenerateKey()))
	try.OK(t, files.MarkDeskKey(path))
	key := try.Value(client.LoadKey(path))
	if state := try.Value(tr.client.Balance(t.Context(), key)); len(state.Accounts) > 0 || state.MayBeOld {
		t.Errorf("it has asked a teller: %+v", state)
	}
	joining := tr.writer(tr.client, key, client.WriterOptions{Account: soleDesk(key)})
	try.Value(joining.Pay(t.Context(), "first", usd(client.GenerateKey(), 0)))
}
