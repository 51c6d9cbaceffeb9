package client_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Of each operator's two nodes, losing restores only the first.
const restored, spared = 0, 1

// newHalvedWorld has two nodes for each operator.
func newHalvedWorld(t *testing.T) *world {
	try.Long(t)
	w := &world{Cluster: testnet.New("halved", 16, testnet.NewKeys(5), func(int) int { return 2 }), t: t}
	t.Cleanup(w.Close)
	for operator := range w.Nodes {
		for range 2 {
			n := w.Add(operator)
			last := netip.MustParseAddrPort(n.Admin)
			n.Web = netip.AddrPortFrom(last.Addr().Next().Next(), last.Port()).String() // a third node's, since gossip has withWeb's port
			try.OK(t, node.Init(n.Config, 2))
		}
		w.Restart(operator)
	}
	w.AwaitVoting()
	w.client = w.connect(patient)
	return w
}

func (w *world) nodeOf(key client.Key) uint32 {
	return placement.First(w.Network.Shards, 2)[w.Network.ShardOf(key.Address())].Node
}

// keyOn draws a key whose shard is on that node.
func (w *world) keyOn(index uint32) client.Key {
	for {
		if key := client.GenerateKey(); w.nodeOf(key) == index {
			return key
		}
	}
}

// loseHalfOfAnOrder has a wallet pay a desk 40 of its 100, and then loses that on one node. The teller is on this one, and the others are not.
func loseHalfOfAnOrder(t *testing.T, tellersNode uint32) (_ *treasury, wallet client.Key, _ client.Payment) {
	w := newHalvedWorld(t)
	teller, desk, wallet := w.keyOn(tellersNode), w.keyOn(1-tellersNode), w.keyOn(1-tellersNode)
	tr := foundWith(w, 1, desk, teller)
	tr.pay(desk, usd(wallet, 100))
	tr.awaitUSD(wallet, 100)
	w.losing(func() {
		expect(t, result(tr.device(wallet).Pay(t.Context(), "tea", usd(desk, 40))), client.Saved)
		tr.receive(desk, 1)
		tr.receive(wallet, 0)
		try.OK(t, tr.tellerWriters[0].Close())
	})
	tr.reconcile(teller)
	tr.reconcile(desk)
	tr.runTeller(teller, client.WriterOptions{})
	return tr, wallet, usd(desk, 40)
}

func TestAWalletsRepeatOfALostNoteIsFlagged(t *testing.T) {
	tr, wallet, tea := loseHalfOfAnOrder(t, spared)
	if repeat := try.Value(tr.device(wallet).Pay(t.Context(), "tea", tea)); !repeat.BeforeRecovery {
		t.Errorf("the repeat gives %+v", repeat)
	}
	tr.expectFlagged(wallet, "tea")
	tr.receive(tr.desks[0], 0)
	tr.expectBalance(tr.desks[0], deposit-100)
}

func TestAnOrderIsNotPaidFromAnotherSourceIfOnlyItsRecordsNodeIsRestored(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	desk, key := w.keyOn(spared), w.keyOn(spared)
	w.send(usd(key, 1000))
	w.receiveWith(key, client.WriterOptions{Accept: client.AcceptAll}, 1)
	tr := foundWith(w, 1, desk, w.keyOn(spared))
	tr.pay(desk, usd(key, 200))
	tr.awaitUSD(key, 1200)
	var ids []string
	for i := 0; len(ids) < 2; i++ {
		if id := fmt.Sprint("rent ", i); w.nodeOf(keyed.RecordKey(w.Network, key, id)) == restored {
			ids = append(ids, id)
		}
	}
	rent := usd(client.GenerateKey(), 100)
	w.losing(func() {
		for _, id := range ids { // which empties the account
			expect(t, result(tr.device(key).Pay(ctx, id, rent)), client.Saved)
		}
	})
	expect(t, result(tr.device(key).Pay(ctx, ids[0], rent)), client.Saved)
	tr.expectBalance(key, 1000)
	tr.newDevice().call("pay", key, ids[1], rent)
	tr.expectBalance(key, 1000)
}

func TestAWalletWhoseAdvicesAreLostAsksItsSparedTeller(t *testing.T) {
	w := newHalvedWorld(t)
	desk, inGo, inTypeScript := w.keyOn(spared), w.keyOn(restored), w.keyOn(restored)
	tr := foundWith(w, 1, desk, w.keyOn(spared))
	credit := func(total uint64) {
		for _, key := range []client.Key{inGo, inTypeScript} {
			tr.pay(desk, usd(key, 100))
			tr.awaitUSD(key, total)
		}
	}
	credit(100)
	w.losing(func() { credit(200) })
	w.eventually("Go's true balance", func() bool {
		return try.Value(tr.client.Balance(t.Context(), inGo)).Balances.Of("USD").Equals64(200)
	})
	w.eventually("TypeScript's", func() bool { return w.newDevice().call("balance", inTypeScript, "", client.Payment{}).USD == 200 })
}

func TestAWalletWhoseFirstAdviceIsLostAsksItsTeller(t *testing.T) {
	w := newHalvedWorld(t)
	desk, inGo, inTypeScript := w.keyOn(spared), w.keyOn(restored), w.keyOn(restored)
	tr := foundWith(w, 1, desk, w.keyOn(spared))
	w.losing(func() {
		for _, key := range []client.Key{inGo, inTypeScript} {
			tr.pay(desk, usd(key, 500))
			tr.awaitUSD(key, 500)
		}
	})
	if got := tr.newDevice().call("balance", inTypeScript, "", client.Payment{}); got.USD != 500 && !got.MayBeOld {
		t.Errorf("TypeScript shows %d", got.USD)
	}
	if got := try.Value(tr.client.Balance(t.Context(), inGo)); !got.Balances.Of("USD").Equals64(500) && !got.MayBeOld {
		t.Errorf("Go shows %v", got.Balances)
	}
}

func TestAWalletWhoseFirstAdviceIsLostShowsItsMoneyAWeekLater(t *testing.T) {
	w := newHalvedWorld(t)
	desk, wallet := w.keyOn(spared), w.keyOn(restored)
	tr := foundWith(w, 1, desk, w.keyOn(spared))
	w.losing(func() {
		tr.pay(desk, usd(wallet, 500))
		tr.awaitUSD(wallet, 500)
	})
	later := patient
	later.Now = func() time.Time { return time.Now().Add(8 * 24 * time.Hour) }
	if got := try.Value(tr.connect(later).Balance(t.Context(), wallet)); !got.Balances.Of("USD").Equals64(500) && !got.MayBeOld {
		t.Errorf("it shows %+v", got)
	}
}
