package client_test

import (
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskThatStartsOnLowDisksHasEveryFolderKeepNotes(t *testing.T) {
	var disks testnet.FillingDisks
	d := &keepingDesk{world: newWorld(t, disks.Fit), key: client.GenerateKey()}
	plain := client.WriterOptions{Account: &client.Account{Partitions: []client.Address{d.key.Address()}}, Accept: client.AcceptAll}
	desk := plain
	desk.KeepUnhandled = true
	try.OK(t, d.claim(plain).Close()) // it joins
	disks.Fill(t.Context(), d.client)
	d.claim(desk).Crash()
	disks.Empty()

	d.order(d.claim(plain), "a")
	d.expectStory(d.claim(desk), "gap", "a")
}

func TestADeskRecordsWhereItRunsOnLowDisks(t *testing.T) {
	var disks testnet.FillingDisks
	w, key := newWorld(t, disks.Fit), client.GenerateKey()
	disks.Fill(t.Context(), w.client)
	for _, host := range []string{"first", "second"} {
		try.OK(t, w.client.UpdatePresence(t.Context(), key, func(p *client.Presence) bool {
			*p = client.Presence{Host: host, State: "state", Since: time.Now()}
			return true
		}))
		if got := try.Value(w.client.Presence(t.Context(), key)).Host; got != host {
			t.Errorf("it runs on %q, not on %q", got, host)
		}
	}
}

// lowTreasury returns three desks, and a function that fills the operators' disks.
func lowTreasury(t *testing.T) (tr *treasury, fill func()) {
	var disks testnet.FillingDisks
	tr = newTreasury(newWorld(t, disks.Fit), 3)
	return tr, func() { disks.Fill(t.Context(), tr.client) }
}

func TestADeskIsRecoveredOnLowDisksAndConsumes(t *testing.T) {
	for name, prepare := range map[string]func(*treasury, client.Key){
		"a plain desk":         func(*treasury, client.Key) {},
		"one with many assets": (*treasury).fillAssets,
		"one that shares its ids": func(tr *treasury, desk client.Key) {
			outbox := try.Value(tr.client.OpenOutbox(tr.t.Context(), desk, tr.t.TempDir()))
			expect(tr.t, result(outbox.Send(tr.t.Context(), "message", client.Payment{To: tr.bank.Address()})), client.Saved)
			try.OK(tr.t, outbox.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr, fill := lowTreasury(t)
			desk := tr.desks[0]
			prepare(tr, desk)
			tr.pay(tr.desks[1], usd(desk, 5))
			tr.inbox(desk, 1)
			fill()
			key := tr.recoverUntold(recoveryOf(desk))
			tr.receiveWith(key, client.WriterOptions{Credit: &client.Policy{}}, 1)
			tr.expectBalance(key, deposit+5)
		})
	}
}

func TestADeskNamesItsRecoveryKeyOnLowDisks(t *testing.T) {
	var disks testnet.FillingDisks
	w := newWorld(t, disks.Fit)
	desk := w.joinUnprotected()
	w.extendAsEarlier(desk, func(_ *format.Transition, change *ledger.Change) {
		for i := range 200 { // its next transition lists them all
			change.Balances = append(change.Balances, client.Balance{Asset: fmt.Sprintf("%032d", i)})
		}
	})
	disks.Fill(t.Context(), w.client)
	try.Value(w.client.Recover(t.Context(), w.protect(desk)))
}

func TestAChainIsConvertedOnLowDisksAndConsumes(t *testing.T) {
	tr, fill := lowTreasury(t)
	desk, folder := tr.desks[0], t.TempDir()
	for range 150 { // their records are more than the ration takes at once
		tr.payAsEarlier(untagged, folder, desk, client.GenerateKey(), 1, client.Route{})
	}
	tr.pay(tr.desks[1], usd(desk, 5))
	tr.inbox(desk, 1)
	fill()
	before := try.Value(tr.client.Head(t.Context(), desk, desk.Address())).Number
	tr.convert(desk, folder)
	if try.Value(tr.client.Head(t.Context(), desk, desk.Address())).Number == before {
		t.Fatal("the claim has not converted the chain")
	}
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit-150+5)
}

func TestADeskIsRemovedOnLowDisks(t *testing.T) {
	tr, fill := lowTreasury(t)
	fill()
	tr.abandon(tr.desks[0])
}

func TestADeskJoinsOnLowDisks(t *testing.T) {
	var disks testnet.FillingDisks
	d := &keepingDesk{world: newWorld(t, disks.Fit), key: client.GenerateKey()}
	disks.Fill(t.Context(), d.client)
	try.OK(t, d.claim(client.WriterOptions{Account: &client.Account{Partitions: []client.Address{d.key.Address()}}, Accept: client.AcceptAll}).Close())
	if head := try.Value(d.client.Head(t.Context(), d.key, d.key.Address())); head.Account == (client.Hash{}) {
		t.Error("its chain names no account")
	}
}
