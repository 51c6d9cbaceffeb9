package client_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/testnet/try"
)

// orderWithoutRecords pays under each id's Ref, by another id that names its source.
func (tr *treasury) orderWithoutRecords(key client.Key, p client.Payment, ids ...string) {
	for _, id := range ids {
		source := keyed.Source{Treasury: tr.account.ID(tr.Network), Ref: keyed.OrderRef(tr.Network, key, id)}
		expect(tr.t, result(tr.device(key).Pay(tr.t.Context(), source.ID(tr.Network, key, client.TermsOf(&p, tr.Network)), p)), client.Saved)
	}
}

func TestAnOrderWhoseRecordIsLostIsNotPaidAgain(t *testing.T) {
	tr, ctx, key := newTreasury(newWorld(t, withWeb), 1), t.Context(), client.GenerateKey()
	tr.pay(tr.desks[0], usd(key, 500))
	tr.receive(key, 1)
	wallet, rent := tr.open(tr.client, key, client.WriterOptions{}), usd(tr.desks[0], 100)
	tr.orderWithoutRecords(key, rent, "May", "März")
	expect(t, try.Value(tr.client.Find(ctx, key, "May")).Result, client.Saved)
	if _, err := tr.client.Find(ctx, key, "June"); !errors.Is(err, client.ErrUnknownKey) {
		t.Errorf("an unused id gives %v", err)
	}
	expect(t, result(wallet.Pay(ctx, "May", rent)), client.Saved)
	tr.expectBalance(key, 300)
	tr.newDevice().call("pay", key, "März", rent)
	tr.expectBalance(key, 300)
}

func (w *world) replaceDisks(operators ...int) {
	w.Stop(operators...)
	for _, operator := range operators {
		try.OK(w.t, os.RemoveAll(w.Nodes[operator][0].Data))
	}
	w.Restart(operators...)
}

func (w *world) agreeToRecover() {
	w.eventually("the recovery", func() bool {
		all := true
		for operator, nodes := range w.Nodes {
			for _, n := range nodes {
				_, err := (&admin.Client{Address: n.Admin, Secret: admin.Secret(n.Network, n.Key, n.Index)}).AgreeToRecover(w.t.Context())
				all = all && err == nil
			}
			all = all && w.Votes(w.t.Context(), operator)
		}
		return all
	})
}

// recoverFromThreeLostDisks follows the runbook.
func (w *world) recoverFromThreeLostDisks() {
	w.replaceDisks(0, 1, 2)
	w.agreeToRecover()
	for operator := range w.Nodes {
		if !w.connect(patient, operator).HearsOfRecovery(w.t.Context()) {
			w.t.Fatalf("operator %d does not tell of the recovery", operator)
		}
	}
}

func TestNoWalletShowsABalanceThatARecoveryHasLost(t *testing.T) {
	w, key := newWorld(t, withWeb), client.GenerateKey()
	w.recoverFromThreeLostDisks()
	w.replaceDisks(4) // which learns of it only from the others
	w.AwaitVoting()
	tr := newTreasury(w, 1)
	treasury, lost := tr.account.ID(w.Network), money.View{Number: 99, Open: true}
	try.OK(t, lost.Balances.Credit("USD", 100))
	x := &format.Transition{Header: format.Header{Partition: key.Address(), Number: 1}}
	ledger.Record(w.Network, key, x, nil, ledger.Change{Registered: true, Edits: []ledger.Edit{
		{Key: money.RankKey(treasury), Value: []byte{99, 99, 99, 1}}, // from the teller's transition 99, long ago
		{Key: money.ViewKey(treasury), Value: codec.Encode(&lost)},
	}}, format.MaxChange)
	x.Sign(w.Network, key)
	try.OK(t, w.client.Submit(t.Context(), key, x))
	tr.pay(tr.desks[0], usd(key, 500))
	for _, operator := range []int{0, 4} {
		c := w.connect(patient, operator)
		w.eventually("Go's true balance", func() bool { return try.Value(c.Balance(t.Context(), key)).Balances.Of("USD").Equals64(500) })
	}

	w.eventually("TypeScript's", func() bool { return w.newDevice().call("balance", key, "", client.Payment{}).USD == 500 })

	for _, teller := range tr.tellerWriters {
		try.OK(t, teller.Close())
	}
	if !try.Value(w.client.Balance(t.Context(), key)).MayBeOld || !w.newDevice().call("balance", key, "", client.Payment{}).MayBeOld {
		t.Error("a balance that no teller has confirmed is not marked")
	}
}

func TestAnOrderWhoseRecordIsLostIsNotPaidFromAnotherSource(t *testing.T) {
	w, ctx := newWorld(t, withWeb), t.Context()
	w.recoverFromThreeLostDisks()
	tr, key := newTreasury(w, 1), w.funded(1000)
	tr.pay(tr.desks[0], usd(key, 200))
	tr.awaitUSD(key, 1200)
	rent := usd(client.GenerateKey(), 100)
	tr.orderWithoutRecords(key, rent, "May", "June") // which empties the account
	expect(t, result(tr.device(key).Pay(ctx, "May", rent)), client.Saved)
	tr.expectBalance(key, 1000)
	tr.newDevice().call("pay", key, "June", rent)
	tr.expectBalance(key, 1000)
}

func TestAVerdictThatARecoveryMayHaveLostAnswersNoRepeat(t *testing.T) {
	tr := newTreasury(newWorld(t, withWeb), 1)
	key, phone := tr.paidWallet(100), tr.newDevice()
	phone.call("pay", key, "tea", usd(tr.desks[0], 1))
	tr.markRecovery()
	phone.call("pay", key, "tea", usd(tr.desks[0], 1))
	tr.eventually("the teller's answer to the repeat", func() bool {
		return slices.ContainsFunc(try.All(tr.client.Inbox(t.Context(), key)), func(n client.Incoming) bool { return n.Advice != nil && n.Advice.Repeat })
	})
}
