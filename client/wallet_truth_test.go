package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// withOnlyOneOfTwo returns two treasuries, and the world of a network file that lists only the first.
func withOnlyOneOfTwo(t *testing.T) (listed, unlisted *treasury, narrow *world) {
	w := newWorld(t, withWeb)
	listed, unlisted = found(w, 1, 1), found(w, 1, 1)
	id := listed.account.ID(w.Network)
	narrow = unlisted.distrustful(id)
	narrow.Network.Tellers = map[client.Hash][]client.Address{id: w.Network.Tellers[id]}
	return listed, unlisted, narrow
}

func TestASilentTellerMakesNoWalletLookEmpty(t *testing.T) {
	_, tr, narrow := withOnlyOneOfTwo(t)
	wallet := tr.paidWallet(100)
	try.OK(t, tr.tellerWriters[0].Close())
	narrow.receive(wallet, 0) // which leaves no view
	if state := try.Value(tr.client.Balance(t.Context(), wallet)); !state.MayBeOld && !state.Balances.Of("USD").Equals64(100) {
		t.Errorf("Go says %+v", state)
	}
	if answer := tr.newDevice().call("balance", wallet, "", client.Payment{}); !answer.MayBeOld && answer.USD != 100 {
		t.Errorf("TypeScript says %+v", answer)
	}
}

func TestCollectConsumesNoAdviceBeforeItsFolderHasGivenIt(t *testing.T) {
	tr, ctx, key := found(newWorld(t), 1, 1), t.Context(), client.GenerateKey()
	payAll(tr.device(tr.desks[0]), key, client.ClearAt)
	tr.eventually("the advices", func() bool { return len(spoken(try.All(tr.client.Inbox(ctx, key)))) == client.ClearAt })
	wallet := tr.open(tr.client, key, client.WriterOptions{State: t.TempDir()})
	for transitions, want := range []int{client.ClearAt, 0} {
		got := try.Value(wallet.Collect(ctx)).Advices
		if head := try.Value(tr.client.Head(ctx, key, key.Address())); len(got) != want || min(head.Number, 1) != uint64(transitions) {
			t.Errorf("call %d gives %d advices, and leaves transition %d", transitions+1, len(got), head.Number)
		}
	}
}

func TestSendingANoteClaimsAWalletsMoney(t *testing.T) {
	tr, ctx, key := found(newWorld(t), 1, 1), t.Context(), client.GenerateKey()
	expect(t, result(tr.outbox(tr.client, key).Send(ctx, "thanks", usd(tr.desks[0], 0))), client.Saved)
	if !try.Value(client.WasUsedAsWallet(tr.client, ctx, tr.tellers[0], key.Address())) {
		t.Error("its teller finds no sign of use")
	}
}

func TestRetryingANoteClaimsAWalletsMoney(t *testing.T) {
	w, ctx, key, folder := newWorld(t), t.Context(), client.GenerateKey(), t.TempDir()
	before := try.Value(w.connect(patient).OpenOutbox(ctx, key, folder))
	expect(t, result(before.Send(ctx, "thanks", usd(client.GenerateKey(), 0))), client.Saved)
	try.OK(t, before.Close())
	tr := found(w, 1, 1)
	after := try.Value(tr.client.OpenOutbox(ctx, key, folder))
	expect(t, result(after.Retry(ctx, "thanks")), client.Saved)
	try.OK(t, after.Close())
	if !try.Value(client.WasUsedAsWallet(tr.client, ctx, tr.tellers[0], key.Address())) {
		t.Error("its teller finds no sign of use")
	}
}
