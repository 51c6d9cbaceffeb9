package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/teller"
	"noterelay.example/noterelay/internal/testnet/try"
)

// loseReplacement replaces a desk's key, and has a recovery lose that.
func loseReplacement(t *testing.T) (tr *treasury, stolen, replaced client.Key) {
	w := newHalvedWorld(t)
	tr = foundWith(w, 2, w.keyOn(restored), w.keyOn(spared))
	w.losing(func() { replaced = try.Value(w.client.Recover(t.Context(), recoveryOf(tr.desks[0]))) })
	return tr, tr.desks[0], replaced
}

func (tr *treasury) expectShutOut(key client.Key) {
	tr.t.Helper()
	_, err := tr.client.Reconcile(tr.t.Context(), key, client.ReconcileOptions{})
	if !teller.Lasts(err) {
		tr.t.Errorf("an earlier key's reconciling ends with %v", err)
	}
}

func TestAKeyWhoseReplacementIsLostRestatesIt(t *testing.T) {
	tr, stolen, replaced := loseReplacement(t)
	rent := usd(tr.desks[1], 60)
	expect(t, tr.payOnce(replaced, "rent", rent), client.InDoubt, client.ErrUnreconciled)
	if done := tr.reconcile(replaced); !done.Restated.Key {
		t.Errorf("it comes to %+v", done)
	}
	tr.expectShutOut(stolen)
	expect(t, tr.payOnce(replaced, "rent", rent), client.Saved)
	tr.expectBalance(replaced, deposit-60)
}

func TestAKeyWhoseReplacementIsLostShutsOutAThiefThatHasReconciled(t *testing.T) {
	tr, stolen, replaced := loseReplacement(t)
	tr.reconcile(stolen)
	expect(t, tr.payOnce(replaced, "rent", usd(tr.desks[1], 60)), client.InDoubt, client.ErrUnreconciled)
	if !try.Value(tr.client.Reconciliation(t.Context(), replaced)).Due {
		t.Error("a desk that waits would start again at once")
	}
	tr.reconcile(replaced)
	tr.expectShutOut(stolen)
	expect(t, tr.payOnce(replaced, "rent", usd(tr.desks[1], 60)), client.Saved)
}

func TestANewKeyIsNoneThatARecoveryHasLost(t *testing.T) {
	tr, first, stolen := loseReplacement(t)
	newest := try.Value(tr.client.Recover(t.Context(), recoveryOf(first)))
	tr.expectShutOut(stolen)
	tr.reconcile(newest)
	expect(t, tr.payOnce(newest, "rent", usd(tr.desks[1], 60)), client.Saved)
}

func TestReplacingAKeyPassesAnyClaim(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	recovery := recoveryOf(tr.desks[0])
	unstated := recovery.Replacement(tr.Network, 20)
	expect(t, tr.payOnce(unstated, "rent", usd(tr.desks[1], 60)), client.InDoubt, client.ErrUnreconciled)
	newest, err := tr.client.Recover(t.Context(), recovery)
	try.OK(t, err)
	tr.expectShutOut(unstated)
	expect(t, tr.payOnce(newest, "rent", usd(tr.desks[1], 60)), client.Saved)
}

func TestAKeyWhoseWholeChainIsLostRestatesItsReplacement(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	stolen, replaced := w.keyOn(restored), client.Key{}
	account := &client.Account{Name: "treasury", Partitions: []client.Address{stolen.Address()}}
	w.losing(func() {
		w.receiveWith(stolen, client.WriterOptions{Account: account, Accept: client.AcceptAll}, 0)
		replaced = try.Value(w.client.Recover(ctx, recoveryOf(stolen)))
	})
	done := try.Value(w.client.Reconcile(ctx, replaced, client.ReconcileOptions{Account: account}))
	if !done.Restated.Key {
		t.Errorf("it comes to %+v", done)
	}
	(&treasury{world: w}).expectShutOut(stolen)
	try.OK(t, w.writer(w.client, replaced, client.WriterOptions{}).Claim(ctx))
}

// host runs a teller until the returned function is called.
func (w *world) host(key client.Key, state string) (stop func()) {
	host := &teller.Host{Client: w.connect(patient), Key: key, Options: client.WriterOptions{State: state}}
	running, cancel := context.WithCancel(w.t.Context())
	var hosting sync.WaitGroup
	hosting.Go(func() { _ = host.Run(running) }) // if it ends early, no order is answered
	stop = func() { cancel(); hosting.Wait() }
	w.t.Cleanup(stop)
	return stop
}

func TestATellersFolderRestatesWhatKeptThievesOut(t *testing.T) {
	for _, by := range []string{"reconciling", "a host that runs"} {
		t.Run(by, func(t *testing.T) {
			a, ctx, state := newHalvedAudited(t, 2, spared, spared, restored), t.Context(), t.TempDir()
			desk, home, frozen := a.desks[0], a.tellers[0], a.keyOn(spared)
			stolen, words := a.keyOn(spared), client.NewWords()
			for _, wallet := range []client.Key{frozen, stolen} {
				a.pay(desk, usd(wallet, 100))
				a.awaitUSD(wallet, 100)
			}
			try.Value(a.client.Protect(ctx, stolen, words))
			try.OK(t, a.tellerWriters[0].Close())
			stop := a.host(home, state)
			var replaced client.Key
			a.losing(func() {
				replaced = try.Value(a.client.RecoverWallet(ctx, words)).Key
				try.OK(t, a.client.SetControls(ctx, home, frozen.Address(), client.Controls{Frozen: true}))
				if by != "a host that runs" {
					stop()
				}
			})
			options := client.ReconcileOptions{State: state}
			if by == "a host that runs" {
				options.State = ""
				a.eventually("the freeze", func() bool {
					controls, err := a.client.Controls(ctx, home, frozen.Address())
					return err == nil && controls.Frozen
				})
			}
			done, err := a.client.Reconcile(ctx, home, options)
			if err != nil || options.State != "" && done.Restated != (client.Restated{Controls: 1, Words: 1}) {
				t.Fatalf("it comes to %+v, %v", done, err)
			}
			a.host(home, state)
			expect(t, a.payOnce(frozen, "all", usd(desk, 100)), client.Refused)
			if paid := a.payOnce(stolen, "all", usd(desk, 100)); !errors.Is(paid.Err, client.ErrKeyReplaced) {
				t.Errorf("the stolen key's payment is %+v", paid)
			}
			expect(t, a.payOnce(replaced, "tea", usd(desk, 1)), client.Saved)
		})
	}
}

func TestALateHostLoosensNothing(t *testing.T) {
	a, ctx, state := newHalvedAudited(t, 2, spared, spared, restored), t.Context(), t.TempDir()
	home, bank, wallet := a.tellers[0], a.bank.Address(), a.keyOn(spared).Address()
	set := func(limits ...client.Limit) {
		allowance, controls := try.Value(a.client.Allowance(ctx, home, bank)), try.Value(a.client.Controls(ctx, home, wallet))
		allowance.Limits, controls.Limits = limits, limits
		try.OK(t, a.client.SetAllowance(ctx, home, bank, allowance), a.client.SetLimits(ctx, home, wallet, controls))
	}
	try.OK(t, a.tellerWriters[0].Close())
	stop := a.host(home, state)
	a.losing(func() {
		set(client.Limit{Asset: "USD", Payment: 100, Day: 900})
		set(client.Limit{Asset: "USD", Payment: 400, Day: 500}, client.Limit{Asset: "EUR", Payment: 1, Day: 1})
		stop()
	})
	a.reconcileAll(home)
	set(client.Limit{Asset: "USD", Payment: 1, Day: 900})
	try.Value(a.client.Reconcile(ctx, home, client.ReconcileOptions{RestateOnly: true, State: state}))
	want := []client.Limit{{Asset: "USD", Payment: 1, Day: 500}}
	allowance, controls := try.Value(a.client.Allowance(ctx, home, bank)), try.Value(a.client.Controls(ctx, home, wallet))
	if !slices.Equal(allowance.Limits, want) || !slices.Equal(controls.Limits, want) {
		t.Errorf("the bank may deposit %+v, and the wallet may pay %+v", allowance, controls)
	}
}

func TestNoMemberGetsThePlaceOfOneWhoseChangeIsLost(t *testing.T) {
	w, ctx := newHalvedWorld(t), t.Context()
	var desks []client.Key
	for node := uint32(spared); node != restored; { // so that the account's own chain is lost
		desks = []client.Key{w.keyOn(spared), w.keyOn(spared)}
		account := client.Account{Name: "treasury", Partitions: []client.Address{desks[0].Address(), desks[1].Address()}}
		node = placement.First(w.Network.Shards, 2)[w.Network.ShardOf(client.Address(account.ID(w.Network)))].Node
	}
	tr, lost, other := foundWith(w, 2, desks...), w.keyOn(spared), client.GenerateKey()
	add := func(desk client.Key) (*client.Account, error) {
		p := try.Value(w.client.Latest(ctx, desks[0], tr.account)).Propose()
		p.Roster.Threshold, p.Roster.Joined = 2, append(p.Roster.Joined, desk.Address())
		return w.client.Amend(ctx, desks[0], p, tr.approve(p, desks...))
	}
	var amended *client.Account
	w.losing(func() {
		amended = try.Value(add(lost))
		w.receiveWith(lost, client.WriterOptions{Account: amended, Accept: client.AcceptAll}, 0)
	})
	w.eventually("the lost desk's leaf", func() bool {
		return len(try.Value(w.client.Root(ctx, desks[0], amended)).Leaves) == 3
	})
	if _, err := add(other); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("adding another desk ends with %v", err)
	}
	try.Value(add(lost))
	try.Value(w.client.Audit(ctx, desks[0], try.Value(add(other)), nil, nil))
}
