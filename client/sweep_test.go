package client_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// addTellers gives a bare treasury two tellers that run.
func (tr *treasury) addTellers(changes ...func(*client.Roster)) {
	tr.t.Helper()
	tr.tellers = []client.Key{client.GenerateKey(), client.GenerateKey()}
	tr.account = tr.amend(func(r *client.Roster) {
		r.Threshold = 1
		r.AddTellers(tr.tellers[0].Address(), tr.tellers[1].Address())
		for _, change := range changes {
			change(r)
		}
	}, tr.desks...)
	tr.Network = new(*tr.Network) // writers that are open go on reading the old one
	tr.Network.Tellers = map[client.Hash][]client.Address{tr.account.ID(tr.Network): tr.account.Tellers.Addresses}
	tr.client = tr.connect(patient)
	for _, key := range tr.tellers {
		tr.tellerWriters = append(tr.tellerWriters, tr.runTeller(key, client.WriterOptions{Account: tr.account}))
	}
}

// expectAccount waits until a wallet's home says that it holds so much, while some keys receive. A bare treasury first gets tellers.
func (tr *treasury) expectAccount(wallet client.Key, want uint64, receivers ...client.Key) {
	tr.t.Helper()
	if len(tr.tellers) == 0 {
		tr.addTellers()
	}
	tr.eventually(fmt.Sprint("the account holds ", want), func() bool {
		for _, key := range receivers {
			tr.receive(key, 0)
		}
		held := tr.accountOf(wallet)
		if held.Cmp64(want) > 0 {
			tr.t.Fatalf("the account holds %v, want %d", held, want)
		}
		return held.Equals64(want)
	})
}

// accountOf returns the USD that a wallet's home states when it refuses an order.
func (tr *treasury) accountOf(wallet client.Key) client.Amount {
	tr.t.Helper()
	ref := tr.order(wallet, usd(tr.bank, math.MaxUint64))
	var refusal *client.Advice
	tr.eventually("the refusal", func() bool {
		return slices.ContainsFunc(tr.inbox(wallet, 1), func(n client.Incoming) bool { refusal = n.Advice; return n.Ref == ref })
	})
	return refusal.Balances.Of("USD")
}

func (w *world) recordsOf(key client.Key) map[string]string {
	writer := w.open(w.client, key, client.WriterOptions{})
	try.Value(writer.Prepare(w.t.Context()))
	return try.Value(writer.Register())
}

// payOwed pays as the fourth release did, with a debt. It returns what the payee would send back.
func (w *world) payOwed(desk, payee client.Key, amount uint64, route client.Route) forgery {
	w.t.Helper()
	var owed ledger.Sum
	debt := ledger.OwedKey(payee.Address(), "USD")
	_ = codec.Decode([]byte(w.recordsOf(desk)[debt]), &owed) // there may be none yet
	owed.Lo += amount
	x := w.extendAsEarlier(desk, func(x *format.Transition, change *ledger.Change) {
		tag, salt := w.addEarlierOutput(x, change, desk, seal.DeskOutputKey(w.Network, desk), payee, amount, route), x.Public().Salt
		change.Edits = []ledger.Edit{
			{Key: debt, Value: codec.Encode(&owed)}, {Key: ledger.TagsKey(x.Number), Value: slices.Concat(tag[:], []byte{ledger.AddsUpMark}, salt[:])},
		}
	})
	return returnOfOutput(x, amount, route)
}

func (w *world) addEarlierOutput(x *format.Transition, change *ledger.Change, payer client.Key, secret seal.OutputKey, payee client.Key, amount uint64, route client.Route) ledger.Tag {
	note, salt := format.NewNote(payee.Address(), time.Now(), x.Stamp(0)), x.Public().Salt
	try.OK(w.t, seal.Output(w.Network, payer, secret, &note, seal.Content{Asset: "USD", Amount: amount, Route: route}, salt[:]), change.Balances.Debit("USD", amount))
	x.Outputs = []format.Note{note}
	return ledger.TagOf(w.Network, payer, note.ID, payee.Address(), "USD", amount, &route)
}

func returnOfOutput(x *format.Transition, amount uint64, route client.Route) forgery {
	route.Returns = &client.Origin{Partition: x.Partition, Number: x.Number, Note: x.Outputs[0].ID}
	return forgery{x.Partition, amount, route}
}

// record has a key's chain gain some records, as under an earlier release.
func (w *world) record(key client.Key, records ...ledger.Edit) {
	w.extendAsEarlier(key, func(_ *format.Transition, change *ledger.Change) { change.Edits = append(change.Edits, records...) })
}

func debtTo(wallet client.Key, amount uint64) ledger.Edit {
	return ledger.Edit{Key: ledger.OwedKey(wallet.Address(), "USD"), Value: codec.Encode(&ledger.Sum{Lo: amount})}
}

// earlierWallet returns one with 5 of its own, which has also collected 100 from each of these desks.
func (tr *treasury) earlierWallet(desks ...client.Key) client.Key {
	wallet := tr.funded(5 + 100*uint64(len(desks)))
	var shares ledger.Backing
	for _, desk := range desks {
		tr.record(desk, debtTo(wallet, 100))
		shares = append(shares, ledger.Share{Desk: desk.Address(), Amount: 100})
	}
	tr.record(wallet, ledger.Edit{Key: ledger.BackingKey("USD"), Value: codec.Encode(&shares)})
	for operator := range tr.Nodes { // a new writer builds on one operator's head, and a stale one refuses a payment with no id
		try.Value(tr.connect(patient, operator).Head(tr.t.Context(), wallet, wallet.Address()))
	}
	return wallet
}

func (w *world) awaitHolding(wallet client.Key, balance uint64, dues int) {
	w.t.Helper()
	w.eventually(fmt.Sprint("the wallet has ", balance, " and waits for ", dues, " desks"), func() bool {
		state := try.Value(w.client.Balance(w.t.Context(), wallet))
		return state.Balances.Of("USD").Equals64(balance) && len(state.Dues) == dues
	})
}

func TestAWalletSpendsWhatEachDeskHasSweptAndNoMore(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 3)
	early, late, heir := tr.desks[0], tr.desks[1], tr.desks[2]
	wallet := tr.earlierWallet(early, late)
	tr.succeed(late, heir)
	tr.addTellers()
	expect(t, result(tr.device(wallet).Pay(t.Context(), "", usd(heir, 6))), client.Refused, client.ErrOverdraft)
	tr.awaitHolding(wallet, 5, 2)

	tr.receive(early, 0)
	tr.expectOwed(early, 0)
	tr.awaitHolding(wallet, 105, 1)
	tr.pay(wallet, usd(early, 100))
	tr.receive(wallet, 0)
	tr.awaitHolding(wallet, 5, 1)

	tr.receive(heir, 0)
	tr.awaitHolding(wallet, 105, 0)
	tr.receive(wallet, 0)
	tr.expectAccount(wallet, 100, early, heir)
}

// Release b39d9fb recorded no desk's account, and 07626a5 could record the first trusted one in its place.
func TestAnUpgradedWalletSpendsAllItsMoneyOfTheSecondTreasury(t *testing.T) {
	first := client.Hash{1}
	for name, record := range map[string][]byte{"no record": nil, "a wrong record": first[:]} {
		t.Run(name, func(t *testing.T) {
			tr := newBareTreasury(newWorld(t), 2)
			older, newer, second := tr.desks[0], tr.desks[1], tr.account.ID(tr.Network)
			tr.Network.Trusted = []client.Hash{first, second}
			wallet := tr.earlierWallet(older, newer)
			tr.record(wallet, ledger.Edit{Key: ledger.AccountKey(older.Address()), Value: record}, ledger.Edit{Key: ledger.AccountKey(newer.Address()), Value: second[:]})
			tr.expectAccount(wallet, 200, older, newer)
			tr.pay(wallet, usd(newer, 200))
			tr.settleUntil(deposit+200, newer)
			tr.awaitHolding(wallet, 5, 0)
		})
	}
}

func TestAWalletCannotPayItsSharesFromItsOwnBalance(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 1)
	phone := tr.device(tr.earlierWallet(tr.desks[0]))
	expect(t, result(phone.Pay(t.Context(), "", usd(tr.bank, 6))), client.Refused, client.ErrOverdraft)
	expect(t, result(phone.Pay(t.Context(), "", usd(tr.bank, 5))), client.Saved)
}

func TestADeskPassesOnWhatWaitsBeforeItSweepsAndNothingAfter(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	desk, shop := tr.desks[0], tr.desks[1]
	wallet := tr.earlierWallet(desk)
	late := tr.payOwed(desk, wallet, 7, client.Route{})
	tr.forge(wallet, spendVia(desk, shop, 30))
	tr.inbox(desk, 1)
	tr.addTellers()
	tr.pay(desk, usd(shop, 0))
	tr.expectOwed(desk, 107)
	tr.receive(desk, 1)
	tr.expectOwed(desk, 0)
	tr.expectAccount(wallet, 77)

	tr.returnTo(desk, wallet, spendVia(desk, desk, 10), late)
	tr.receiveWith(shop, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 2)
	tr.receive(desk, 1)
	tr.expectBooks(desk, deposit-7, 0, 0)
	tr.expectAccount(wallet, 107)
}

func TestARunningDeskSweepsManyDebtsOnceItsTreasuryHasTellers(t *testing.T) {
	const wallets = 20_000 // more than one transition sweeps, and than the tellers' mailboxes hold
	tr, last := newBareTreasury(newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }), 1), client.GenerateKey()
	debts := []ledger.Edit{debtTo(last, 3)}
	for i := range wallets - 1 {
		debts = append(debts, ledger.Edit{Key: ledger.OwedKey(client.Address{byte(i), byte(i >> 8)}, "USD"), Value: debts[0].Value})
	}
	tr.record(tr.desks[0], debts...)
	crashes := make(chan struct{}, wallets)
	first := tr.open(tr.client, tr.desks[0], client.WriterOptions{OnSign: func(e *client.Event) {
		if len(e.Relayed) > 0 {
			crashes <- struct{}{}
		}
	}})
	go func() { _ = first.Follow(t.Context()) }() // until it crashes
	tr.addTellers()
	for range 2 {
		select {
		case <-crashes:
		case <-time.After(time.Minute):
			t.Fatal("the desk does not sweep")
		}
	}
	first.Crash()
	tr.follow(tr.open(tr.client, tr.desks[0], client.WriterOptions{}))
	tr.eventually("the tellers have it all", func() bool {
		return tr.tellerWriters[0].State().Balances.Of("USD").Add(tr.tellerWriters[1].State().Balances.Of("USD")).Equals64(3 * wallets)
	})
	tr.expectOwed(tr.desks[0], 0)
	tr.expectAccount(last, 3)
}

func TestADebtToABankWaitsForAPerson(t *testing.T) {
	tr, bank := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	tr.payOwed(desk, bank, 100, client.Route{})
	tr.amend(func(r *client.Roster) { r.AddBank(bank.Address()) }, tr.desks...)
	tr.addTellers()
	tr.receive(desk, 0)
	entry := tr.expectBooks(desk, deposit-100, 0, 100)[0]
	if entry.Party != bank.Address() || entry.Owner != bank.Address().String()[:len(entry.Owner)] {
		t.Fatalf("in suspense is %+v", entry)
	}
	tr.succeed(desk, tr.desks[1])
	heir := tr.desks[0]
	entry = tr.expectBooks(heir, 2*deposit-100, 0, 100)[0]
	for range 2 {
		try.OK(t, tr.settle(heir, entry, client.Decision{To: client.ToWallet, Amount: 60}))
	}
	tr.expectBooks(heir, 2*deposit-100, 0, 0)
	tr.eventually("the bank has turned it down", func() bool {
		tr.receiveWith(bank, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 0)
		return len(tr.inbox(heir, 0)) > 0
	})
	tr.receive(heir, 1)
	try.OK(t, tr.settle(heir, tr.expectBooks(heir, 2*deposit-100, 0, 60)[0], client.Decision{To: client.ToWallet}))
	tr.settleUntil(60, bank)
}

func TestTheReturnsThatAnEarlierReleaseHeldStillGoBack(t *testing.T) {
	tr, folder := newBareTreasury(newWorld(t), 2), t.TempDir()
	desk, lone, wallet, elder := tr.desks[0], tr.funded(70), tr.funded(1), client.GenerateKey()
	tr.joinAsElder(elder, tr.add(elder))
	held := func(back forgery) ledger.Edit {
		var value []byte
		codec.Borrow(func(c *codec.Coder) {
			back.to.Code(c)
			c.Text(new("USD"), client.MaxAsset)
			codec.Uint(c, &back.amount)
			c.Bytes(new([]byte("sold out")), client.MaxMemo)
			back.route.Code(c)
		}, func(encoded []byte) { value = slices.Clone(encoded) })
		return ledger.Edit{Key: ledger.HeldKey(back.to, back.route.Returns.Number, 0), Value: value}
	}
	tr.record(wallet, held(tr.payOwed(desk, wallet, 9, client.Route{})))
	tr.record(elder, held(tr.payAsEarlier(tagged, "", desk, elder, 40, client.Route{})), held(tr.payAsEarlier(tagged, folder, lone, elder, 70, client.Route{})))
	tr.list(wallet)
	tr.list(elder)
	// The payment itself still waited for the elder, so that comes back too, and only one of the two counts.
	if back := tr.receiveWith(lone, client.WriterOptions{State: folder}, 2); string(back[0].Memo) != "sold out" && string(back[1].Memo) != "sold out" {
		t.Errorf("the payer saw %+v", back)
	}
	tr.expectBalance(lone, 70)
	tr.settleUntil(deposit-9, desk)
	tr.expectNoDebts(wallet)
	tr.expectAccount(wallet, 9, desk)
}

func TestAnyFolderOfALoneKeyTakesBackAnEarlierPaymentOnce(t *testing.T) {
	w, friend := newWorld(t), client.GenerateKey()
	payer := w.funded(70)
	x := w.extendAsEarlier(payer, func(x *format.Transition, change *ledger.Change) {
		tag, salt := w.addEarlierOutput(x, change, payer, payer.Seed(), friend, 70, client.Route{}), x.Public().Salt
		change.Edits = []ledger.Edit{{Key: ledger.TagsKey(x.Number), Value: append(tag[:], salt[:]...)}}
		change.Payouts = []ledger.Payout{{Key: [16]byte{1}, Note: x.Outputs[0].ID}}
	})
	w.receiveWith(friend, client.WriterOptions{Credit: &client.Policy{}}, 1)
	w.receiveWith(payer, client.WriterOptions{Credit: &client.Policy{}}, 1)
	w.expectBalance(payer, 70)
	w.returnTo(payer, friend, returnOfOutput(x, 70, client.Route{}))
	w.expectBalance(payer, 70)
}

func TestTheFateOfAnEarlierPaymentShowsThatItCameBack(t *testing.T) {
	tr, folder := newBareTreasury(newWorld(t), 2), t.TempDir()
	desk, shop := tr.desks[0], tr.desks[1]
	wallet, through := tr.earlierWallet(desk), client.Route{PassTo: new(shop.Address())}
	var legs []client.Leg
	pay := func(via client.Key, route client.Route) forgery {
		back := tr.payAsEarlier(tagged, folder, wallet, via, 1, route)
		paid := back.route.Returns
		legs = append(legs, client.Leg{Part: client.Part{Via: via.Address(), Amount: 1, NoteID: paid.Note}, To: shop.Address(), Number: paid.Number, Saved: true})
		return back
	}
	pay(desk, through) // it arrives
	tr.receive(desk, 1)
	tr.receive(shop, 1)
	tr.payAsEarlier(tagged, "", desk, wallet, 1, pay(desk, client.Route{PassTo: new(desk.Address())}).route)
	pay(desk, through)
	pay(shop, client.Route{})
	tr.addTellers()
	tr.receive(desk, 2)
	tr.receiveWith(shop, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 2)
	pay(desk, through) // after the sweep
	tr.receive(desk, 2)
	tr.eventually("the four answers", func() bool {
		return len(slices.DeleteFunc(tr.inbox(wallet, 0), func(n client.Incoming) bool { return n.Returns == nil })) == 4
	})
	for _, when := range []string{"before", "after"} {
		traced := slices.Clone(legs)
		try.OK(t, tr.client.Trace(t.Context(), wallet, 0, traced))
		for i, leg := range traced {
			if (leg.Fate == client.Returned) != (i > 0) {
				t.Errorf("%s the wallet collects, payment %d is %s", when, i, leg.Fate)
			}
		}
		tr.receiveWith(wallet, client.WriterOptions{State: folder}, 0)
	}
}

func TestFateBelievesNoEarlierReturnOfSpentMoney(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	back := tr.payOwed(desk, wallet, 5, client.Route{})
	paid := back.route.Returns
	tr.receive(wallet, 1)
	expectFate := func(when string, waiting int, want client.Fate) {
		tr.inbox(desk, waiting)
		legs := []client.Leg{{Part: client.Part{Via: wallet.Address(), Amount: 5, NoteID: paid.Note}, To: wallet.Address(), Number: paid.Number, Saved: true}}
		try.OK(t, tr.client.Trace(t.Context(), desk, 0, legs))
		if legs[0].Fate != want {
			t.Errorf("%s it is %v, want it %v", when, legs[0].Fate, want)
		}
	}
	// A true return that waits for a carry-over looks the same, until the writer has decided.
	tr.forge(wallet, spendVia(desk, tr.bank, 1), back)
	expectFate("while the spending waits too", 2, client.Unknown)
	tr.receive(desk, 2)
	expectFate("after the desk dropped the return", 0, client.Consumed)
	tr.forge(wallet, back)
	expectFate("once the money is spent", 1, client.Unknown)
	tr.receive(desk, 1)
	tr.expectBalance(desk, deposit-5)
}
