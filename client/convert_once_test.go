package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// These tests take old money along two ways at once, and expect to find it exactly once.

func unchanged(*format.Transition, *ledger.Change) {}

func (w *world) carryFor(heir, desk, wallet client.Key, amount uint64) {
	w.t.Helper()
	writer, results := w.open(w.client, heir, client.WriterOptions{}), make(chan client.Result, 1)
	writer.CarryOverFor(desk.Address(), client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: amount}, func(r client.Result) { results <- r })
	expect(w.t, <-results, client.Saved)
	try.OK(w.t, writer.Close())
}

func TestADebtThatWasCarriedOverIsNotSuspendedOnceItsKeyIsListed(t *testing.T) {
	tr, key, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), t.TempDir()
	desk := tr.desks[0]
	tr.payAsEarlier(untagged, folder, desk, key, 100, client.Route{})
	tr.carry(desk, key, 100)
	tr.add(key)
	tr.list(desk)
	tr.extendAsEarlier(desk, unchanged)
	tr.convert(desk, folder)
	tr.expectBooks(desk, deposit-100, 100, 0)
}

func TestACarryOverLeavesWalletsRefundsInSuspense(t *testing.T) {
	for _, judge := range []string{"the desk", "its heir"} {
		t.Run(judge, func(t *testing.T) {
			tr, merchant, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), t.TempDir()
			desk, held, named := tr.desks[0], uint64(deposit-60), 6
			older := tr.payAsEarlier(untagged, folder, desk, merchant, 100, client.Route{})
			tr.convert(desk, folder)
			for range 6 {
				tr.payOwed(desk, merchant, 10, client.Route{For: &client.Origin{Partition: client.GenerateKey().Address(), Number: 1}})
			}
			if judge == "its heir" {
				tr.succeed(desk, tr.desks[1])
				desk, held, named = tr.desks[0], held+deposit, 3
			}
			tr.returnTo(desk, merchant, older)
			for _, note := range tr.inbox(merchant, 7) {
				if note.For != nil {
					tr.returnTo(desk, merchant, returnOf(note))
				}
			}
			tr.carry(desk, merchant, 100)
			entries := tr.expectBooks(desk, held, 0, 60)
			if unnamed := slices.DeleteFunc(slices.Clone(entries), func(e client.SuspenseEntry) bool { return !e.Mixed }); len(entries)-len(unnamed) != named {
				t.Errorf("in suspense are %+v", entries)
			}
		})
	}
}

func TestAReturnThatAnEarlierReleaseDroppedGoesToSuspenseOnce(t *testing.T) {
	tr, wallet, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), t.TempDir()
	desk, colleague := tr.desks[0], tr.desks[1]
	note := func(from client.Key, f forgery) client.Incoming {
		return client.Incoming{From: from.Address(), Asset: "USD", Amount: f.amount, Route: f.route}
	}
	back := tr.payAsEarlier(untagged, folder, desk, wallet, 70, client.Route{})
	colleagues := tr.payAsEarlier(untagged, folder, desk, colleague, 5, client.Route{})
	kept := tr.payAsEarlier(untagged, folder, desk, wallet, 9, client.Route{})
	newer := tr.payAsEarlier(tagged, folder, desk, wallet, 3, client.Route{})
	first, second := tr.extendAsEarlier(desk, unchanged), tr.extendAsEarlier(desk, unchanged)
	writer, stranger := tr.open(tr.client, desk, client.WriterOptions{State: folder}), client.GenerateKey()
	try.OK(t, writer.ShowDropped(first.Header, false, note(wallet, back), note(wallet, back), note(colleague, colleagues), note(stranger, kept)),
		writer.ShowDropped(second.Header, true, note(wallet, newer)), writer.Close())
	tr.convert(desk, folder)
	tr.returnTo(desk, wallet, back)
	tr.expectBooks(desk, deposit-87, 0, 78)
	tr.carry(desk, wallet, 79)
	tr.expectBooks(desk, deposit-14, 6, 5)
}

func TestAReturnThatNoFolderShowsOffsetsOnlyItsOwnDesksCarryOver(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.returnTo(desk, wallet, tr.payAsEarlier(untagged, "", desk, wallet, 100, client.Route{}))
	tr.succeed(desk, heir)
	tr.carry(heir, wallet, 30)
	tr.expectBooks(heir, 2*deposit-100, 30, 0)
	tr.carryFor(heir, desk, wallet, 100)
	tr.expectBooks(heir, 2*deposit, 30, 0)
}

func TestAnHeirKeepsAReturnWhoseDebtItsLeaversMoneyUsedUp(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.payOwed(heir, wallet, 80, client.Route{})
	newer := returnOf(tr.inbox(wallet, 1)[0])
	older := tr.payAsEarlier(untagged, "", desk, wallet, 10, client.Route{})
	tr.succeed(desk, heir)
	tr.returnTo(heir, wallet, older, newer)
	tr.carryFor(heir, desk, wallet, 10)
	tr.expectBooks(heir, 2*deposit, 0, 0)
}

func TestAnHeirOfAnUnconvertedDeskAsksWhatThatPaidAListedKey(t *testing.T) {
	tr, key := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.add(key)
	tr.succeed(desk, heir)
	tr.extendAsEarlier(heir, unchanged)
	tr.convert(heir, "")
	entries := tr.expectBooks(heir, 2*deposit, 0, 0)
	if len(entries) != 1 || entries[0].Party != key.Address() || entries[0].Desk != desk.Address() {
		t.Fatalf("in suspense are %+v", entries)
	}
	try.OK(t, tr.settle(heir, entries[0], client.Decision{To: client.ToWallet, Asset: "USD", Amount: 100}))
	tr.expectBooks(heir, 2*deposit, 100, 0)
}

func TestAListedKeyThatNoEarlierReleasePaidGetsNothingIntoSuspense(t *testing.T) {
	tr, key := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.add(key)
	tr.payOwed(desk, key, 30, client.Route{})
	back := returnOf(tr.inbox(key, 1)[0])
	tr.succeed(desk, heir)
	tr.returnTo(heir, key, back, back)
	tr.expectBooks(heir, 2*deposit, 0, 0)
}

// The second release recorded no salt, so only the folder that paid can read the bounce.
func TestAWalletNeedsNoFolderForAPaymentThatBounces(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	desk, heir := tr.desks[0], tr.desks[1]
	wallet := tr.earlierWallet(desk)
	try.OK(t, tr.handOver(desk, heir))
	tr.payAsEarlier(untagged, "", wallet, desk, 40, client.Route{PassTo: new(heir.Address())})
	tr.record(wallet, ledger.Edit{Key: ledger.BackingKey("USD"), Value: codec.Encode(&ledger.Backing{{Desk: desk.Address(), Amount: 60}})})
	tr.windUp(desk, heir)
	tr.receive(wallet, 1)
	tr.expectWaiting(wallet, 0)
	tr.expectAccount(wallet, 100, heir)
	tr.awaitHolding(wallet, 105, 0)
}

func TestATallyMarksWhatAWalletCannotHaveSpent(t *testing.T) {
	u := newUncarried(t)
	expectUnspendable := func(when string, want int) {
		t.Helper()
		if tally := try.Value(u.tally()); len(tally.Unspendable) != want {
			t.Errorf("%s the tally is %+v", when, tally)
		}
	}
	expectUnspendable("while the payment waits", 1)
	notes := u.receive(u.wallet, 2)
	expectUnspendable("once it is collected", 0)
	u.forge(u.wallet, returnOf(notes[slices.IndexFunc(notes, func(n client.Incoming) bool { return n.Amount == 10 })]))
	u.eventually("the return arrives", func() bool {
		isReturn := func(n client.Incoming) bool { return n.From == u.wallet.Address() }
		return slices.ContainsFunc(try.All(u.client.Inbox(t.Context(), u.desk)), isReturn)
	})
	expectUnspendable("while its return waits", 1)
	u.carryOver(u.desk, u.own)
	expectUnspendable("once that is consumed", 1)
	if shares := try.Value(u.tally()).Shares; len(shares) != 1 || shares[0].Amount != 10 || shares[0].Desk != u.desk.Address() {
		t.Errorf("the shares are %+v", shares)
	}
}
