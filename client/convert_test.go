package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The ways in which earlier releases paid. Neither recorded a debt here, nor a sum of payouts.
const (
	untagged = iota // the first, with no salt either
	tagged
)

// extendAsEarlier adds a transition to a chain, and leaves that unconverted.
func (w *world) extendAsEarlier(key client.Key, fill func(*format.Transition, *ledger.Change)) *format.Transition {
	w.t.Helper()
	x := w.signAsEarlier(key, fill)
	try.OK(w.t, w.client.Submit(w.t.Context(), key, x))
	return x
}

// signAsEarlier makes such a transition, and does not send it.
func (w *world) signAsEarlier(key client.Key, fill func(*format.Transition, *ledger.Change)) *format.Transition {
	w.t.Helper()
	last, public, err := client.LastPublic(w.client, w.t.Context(), key)
	try.OK(w.t, err)
	public.Salt = format.Salt{1}
	x := &format.Transition{Header: last, Change: public.Bytes()}
	x.Number, x.Previous = last.Number+1, last.Hash(w.Network)
	before := try.Value(w.client.Balance(w.t.Context(), key)).Balances
	change := ledger.Change{Balances: slices.Clone(before), Registered: true, Edits: []ledger.Edit{{Key: upgrade.VersionKey}}}
	fill(x, &change)
	ledger.Record(w.Network, key, x, before, change, format.MaxChange)
	x.Sign(w.Network, key)
	return x
}

// payAsEarlier makes a payment that a folder shows, unless that is "". It returns what the payee would send back.
func (w *world) payAsEarlier(era int, folder string, payer, payee client.Key, amount uint64, route client.Route) forgery {
	w.t.Helper()
	x := w.extendAsEarlier(payer, func(x *format.Transition, change *ledger.Change) {
		var secret seal.OutputKey
		if era == tagged {
			secret = seal.DeskOutputKey(w.Network, payer)
		}
		if tag, salt := w.addEarlierOutput(x, change, payer, secret, payee, amount, route), x.Public().Salt; era == tagged {
			change.Edits = append(change.Edits, ledger.Edit{Key: ledger.TagsKey(x.Number), Value: append(tag[:], salt[:]...)})
		}
	})
	if folder != "" {
		writer := w.open(w.client, payer, client.WriterOptions{State: folder})
		if x.Account == (client.Hash{}) { // a lone key reads its events later, and its claim would replace this one
			try.OK(w.t, writer.Claim(w.t.Context()))
		}
		try.OK(w.t, writer.ShowOutputs(x.Header, client.Outgoing{NoteID: x.Outputs[0].ID, Payment: usd(payee, amount), Route: route}), writer.Close())
	}
	return returnOfOutput(x, amount, route)
}

// convert has a chain's first claim come from a folder.
func (w *world) convert(key client.Key, folder string) {
	w.t.Helper()
	writer := w.open(w.client, key, client.WriterOptions{State: folder})
	try.OK(w.t, writer.Claim(w.t.Context()), writer.Close())
}

// returnTo has a key send returns to a desk, which must consume them all.
func (w *world) returnTo(desk, from client.Key, returns ...forgery) {
	w.t.Helper()
	for i := range returns {
		returns[i].to = desk.Address()
	}
	w.forge(from, returns...)
	w.receive(desk, len(returns))
	w.expectWaiting(desk, 0)
}

func (w *world) carry(desk, wallet client.Key, amount uint64) {
	w.t.Helper()
	writer, results := w.open(w.client, desk, client.WriterOptions{}), make(chan client.Result, 1)
	writer.CarryOver(client.Debt{Wallet: wallet.Address(), Asset: "USD", Amount: amount}, func(r client.Result) { results <- r })
	expect(w.t, <-results, client.Saved)
	try.OK(w.t, writer.Close())
}

// expectBooks checks a desk's balance, debts and suspense, and returns the entries of that.
func (tr *treasury) expectBooks(desk client.Key, balance, owed, suspense uint64) []client.SuspenseEntry {
	tr.t.Helper()
	tr.expectBalance(desk, balance)
	tr.expectOwed(desk, owed)
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	summary := try.Value(tr.client.Suspended(tr.t.Context(), desk, try.Value(writer.Prepare(tr.t.Context()))))
	entries := try.Value(writer.SuspenseEntries())
	if !summary.Amounts.Of("USD").Equals64(suspense) || summary.Entries != uint64(len(entries)) {
		tr.t.Fatalf("in suspense are %+v, summed up as %+v, want %d", entries, summary, suspense)
	}
	return entries
}

func (w *world) settle(desk client.Key, entry client.SuspenseEntry, s client.Decision) error {
	writer := w.open(w.client, desk, client.WriterOptions{})
	_, err := writer.Settle(w.t.Context(), entry.ID, s)
	return errors.Join(err, writer.Close())
}

func (w *world) head(key client.Key) uint64 {
	return try.Value(w.client.Head(w.t.Context(), key, key.Address())).Number
}

func TestAChainIsConvertedOnceAndANewOneNever(t *testing.T) {
	tr, folder := newBareTreasury(newWorld(t), 1), t.TempDir()
	desk := tr.desks[0]
	before := tr.head(desk)
	tr.convert(desk, "")
	tr.payAsEarlier(untagged, folder, desk, client.GenerateKey(), 10, client.Route{})
	for _, folder := range []string{folder, folder, ""} {
		tr.convert(desk, folder)
	}
	if added := tr.head(desk) - before; added != 2 {
		t.Errorf("a payment and the claims made %d transitions", added)
	}
}

func TestAChainOfANewerReleaseIsNotWritten(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 1)
	tr.extendAsEarlier(tr.desks[0], func(_ *format.Transition, change *ledger.Change) {
		change.Edits[0].Value = codec.Encode(&ledger.Sum{Lo: 1000})
	})
	if err := tr.open(tr.client, tr.desks[0], client.WriterOptions{}).Claim(t.Context()); !errors.Is(err, upgrade.ErrNewer) {
		t.Errorf("the claim gave %v", err)
	}
}

func TestAColleaguesReturnOfTheFirstReleaseIsCreditedByAnyFolder(t *testing.T) {
	tr, colleague := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	public := tr.joinAsElder(colleague, tr.add(colleague))
	back := tr.payAsEarlier(untagged, "", desk, colleague, 10, client.Route{})
	tr.inbox(colleague, 1)
	tr.list(colleague)
	tr.payAsEarlier(untagged, "", desk, colleague, 20, client.Route{})
	tr.receiveWith(colleague, client.WriterOptions{Accept: func(*client.Incoming) bool { return false }}, 1)
	tr.extend(colleague, public, seal.OutputKey{}, desk.Address(), seal.Content{Asset: "USD", Amount: 10, Route: back.route})
	tr.receive(desk, 2)
	tr.expectBooks(desk, deposit, 0, 0)
}

// The first release paid a wallet 10, and this one 80. Whatever uses the 10 draws on the newer debt.
func TestACarryOverProvesTheReturnsThatWentToSuspense(t *testing.T) {
	for _, use := range []string{"returned", "spent", "returned to the heir", "returned with no folder"} {
		t.Run(use, func(t *testing.T) {
			tr, wallet, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), t.TempDir()
			desk, held, suspense := tr.desks[0], uint64(deposit-90), uint64(80)
			if use == "returned with no folder" {
				folder, suspense = "", 0 // since nobody vouches for it
			}
			older := tr.payAsEarlier(untagged, folder, desk, wallet, 10, client.Route{})
			tr.convert(desk, folder)
			tr.payOwed(desk, wallet, 80, client.Route{})
			notes := tr.inbox(wallet, 2)
			newer := returnOf(notes[slices.IndexFunc(notes, func(n client.Incoming) bool { return n.Amount == 80 })])
			neverPaid := newer
			neverPaid.amount += 11
			switch use {
			case "spent":
				older = spendVia(desk, desk, 10)
			case "returned to the heir":
				tr.succeed(desk, tr.desks[1])
				desk, held = tr.desks[0], held+deposit
			}
			tr.returnTo(desk, wallet, neverPaid, older, newer, newer, spendVia(desk, desk, 1))
			if entries := tr.expectBooks(desk, held+10, 0, suspense); len(entries) != 1 || entries[0].Amount != 80 {
				t.Fatalf("in suspense are %+v", entries)
			}
			tr.carry(desk, wallet, 10)
			if entries := tr.expectBooks(desk, held+90, 0, 0); len(entries) > 0 {
				t.Errorf("in suspense are %+v", entries)
			}
		})
	}
}

func TestAWalletThatNoEarlierReleasePaidGetsNothingIntoSuspense(t *testing.T) {
	tr, wallet, folder := newBareTreasury(newWorld(t), 1), client.GenerateKey(), t.TempDir()
	desk := tr.desks[0]
	anothers := tr.payAsEarlier(untagged, folder, desk, client.GenerateKey(), 10, client.Route{})
	tr.convert(desk, folder)
	tr.payOwed(desk, wallet, 30, client.Route{})
	tr.returnTo(desk, wallet, spendVia(desk, desk, 30), returnOf(tr.inbox(wallet, 1)[0]), anothers)
	if entries := tr.expectBooks(desk, deposit-10, 0, 0); len(entries) > 0 {
		t.Errorf("in suspense are %+v", entries)
	}
}

func TestASettlementCountsOnceWhereverTheCarryOverComes(t *testing.T) {
	for to, want := range map[client.Decision][2]uint64{
		{To: client.ToBalance}: {deposit, 0}, {To: client.Dismissed}: {deposit - 10, 10}, {To: client.ToBalance, Amount: 4}: {deposit - 6, 6},
	} {
		t.Run(string(to.To), func(t *testing.T) {
			tr, wallet, folder := newBareTreasury(newWorld(t), 1), client.GenerateKey(), t.TempDir()
			desk := tr.desks[0]
			back := tr.payAsEarlier(untagged, folder, desk, wallet, 10, client.Route{})
			tr.convert(desk, folder)
			tr.returnTo(desk, wallet, back)
			entry := tr.expectBooks(desk, deposit-10, 0, 10)[0]
			for _, bad := range []client.Decision{{}, {To: client.ToWallet}, {To: client.ToBalance, Amount: 11}, {To: client.ToWallet, Wallet: new(desk.Address())}} {
				if err := tr.settle(desk, entry, bad); !errors.Is(err, client.ErrInvalid) {
					t.Errorf("%+v gave %v", bad, err)
				}
			}
			try.OK(t, tr.settle(desk, entry, to), tr.settle(desk, entry, to))
			if err := tr.settle(desk, entry, client.Decision{To: client.ToWallet, Wallet: new(wallet.Address())}); !errors.Is(err, client.ErrSettled) {
				t.Errorf("a second settlement gave %v", err)
			}
			if err := tr.settle(desk, client.SuspenseEntry{ID: "unknown"}, to); !errors.Is(err, client.ErrNoEntry) {
				t.Errorf("an unknown entry gave %v", err)
			}
			tr.returnTo(desk, wallet, back)
			tr.carry(desk, wallet, 10)
			tr.expectBooks(desk, want[0], want[1], 0)
		})
	}
}

func TestAnHeirTakesEachEarlierPayoutBackOnce(t *testing.T) {
	tr, bank, wallet, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey(), t.TempDir()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.list(desk, bank)
	tr.pay(desk, usd(bank, 1))
	own := tr.payAsEarlier(tagged, folder, desk, bank, 7, client.Route{Payout: true})
	taken := tr.payAsEarlier(tagged, folder, desk, bank, 50, client.Route{Payout: true})
	wallets := tr.payAsEarlier(tagged, folder, desk, bank, 100, client.Route{Payout: true, For: &client.Origin{Partition: wallet.Address(), Number: 1}})
	if err := tr.client.CheckWoundUp(t.Context(), desk); !errors.Is(err, client.ErrStranded) {
		t.Errorf("leaving gave %v", err)
	}
	tr.convert(desk, folder)
	tr.returnTo(desk, bank, taken)
	try.OK(t, tr.handOver(desk, heir))
	tr.succeed(desk, heir)
	tr.returnTo(heir, bank, wallets, own, own, taken, wallets)
	entry := tr.expectBooks(heir, 2*deposit-101, 0, 100)[0] // only the bank says that it is the wallet's
	if !strings.HasPrefix(wallet.Address().String(), entry.Owner) {
		t.Errorf("in suspense is %+v", entry)
	}
	tr.addTellers()
	try.OK(t, tr.settle(heir, entry, client.Decision{To: client.ToWallet, Wallet: new(wallet.Address())}))
	tr.expectAccount(wallet, 100, heir)
}

func TestAnEmptyDeskCannotLeaveUnconverted(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	tr.payAsEarlier(tagged, "", tr.desks[0], tr.bank, deposit, client.Route{Payout: true})
	tr.expectStranded(tr.desks[0], "an earlier release")
}

func TestAPayoutThatNoFolderShowsGoesToSuspenseAndOnToTheNextHeir(t *testing.T) {
	tr, bank, wallet := newBareTreasury(newWorld(t), 3), client.GenerateKey(), client.GenerateKey()
	desk, heir, last := tr.desks[0], tr.desks[1], tr.desks[2]
	tr.list(desk, bank)
	back := tr.payAsEarlier(tagged, "", desk, bank, 100, client.Route{Payout: true, For: &client.Origin{Partition: wallet.Address(), Number: 1}})
	own := tr.payAsEarlier(tagged, "", desk, bank, 7, client.Route{Payout: true})
	tr.succeed(desk, heir)
	tr.list(heir, bank)
	tr.returnTo(heir, client.GenerateKey(), back)
	tr.returnTo(heir, bank, back, own) // the bank could as well deposit the 7
	entry := tr.expectBooks(heir, 2*deposit-100, 0, 100)[0]
	tr.succeed(heir, last)
	if err := tr.settle(last, entry, client.Decision{To: client.ToWallet}); err != nil || *entry.Wallet != wallet.Address() {
		t.Fatalf("%+v gave %v", entry, err)
	}
	tr.expectBooks(last, 3*deposit-100, 100, 0)
	tr.expectAccount(wallet, 100, last)
	tr.pay(wallet, usd(last, 100))
	tr.settleUntil(3*deposit, last)
}

func TestADeskCannotLeaveWithMoneyInSuspense(t *testing.T) {
	tr, wallet := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk := tr.desks[0]
	tr.returnTo(desk, wallet, tr.payAsEarlier(untagged, "", desk, wallet, deposit, client.Route{}))
	tr.expectStranded(desk, "suspense")
}

func TestAnHeirOfAnUnconvertedDeskDropsNoReturn(t *testing.T) {
	tr, bank := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.succeed(desk, heir)
	tr.extendAsEarlier(heir, func(*format.Transition, *ledger.Change) {})
	back := forgery{amount: 100, route: client.Route{Payout: true, Returns: &client.Origin{Partition: desk.Address(), Number: 1}}}
	tr.returnTo(heir, bank, back)
	entries := tr.expectBooks(heir, 2*deposit, 0, 0)
	if len(entries) != 1 || !entries[0].Unvouched || entries[0].Party != bank.Address() {
		t.Fatalf("in suspense are %+v", entries)
	}
	try.OK(t, tr.settle(heir, entries[0], client.Decision{To: client.ToBalance}))
	tr.expectBooks(heir, 2*deposit+100, 0, 0)
}

func TestWhatAListedKeyWasPaidWithoutADebtIsInSuspense(t *testing.T) {
	for _, use := range []string{"spent", "returned", "returned to the heir"} {
		t.Run(use, func(t *testing.T) {
			tr, key, folder := newBareTreasury(newWorld(t), 2), client.GenerateKey(), t.TempDir()
			desk, held := tr.desks[0], uint64(deposit-100)
			tr.add(key)
			tr.list(desk)
			back := tr.payAsEarlier(tagged, folder, desk, key, 100, client.Route{})
			tr.convert(desk, folder)
			entry := tr.expectBooks(desk, held, 0, 100)[0]
			if use == "returned to the heir" {
				tr.succeed(desk, tr.desks[1])
				desk, held = tr.desks[0], held+deposit
			}
			if use == "spent" {
				tr.receive(key, 1)
				try.OK(t, tr.settle(desk, entry, client.Decision{To: client.ToWallet}))
				tr.receive(key, 1)
				tr.expectAccount(key, 100, desk)
				tr.pay(key, usd(desk, 100))
				tr.receive(desk, 1)
			} else {
				tr.returnTo(desk, key, back)
			}
			tr.expectBooks(desk, held+100, 0, 0)
			tr.returnTo(desk, key, back)
			tr.expectBalance(desk, held+100)
		})
	}
}

func TestABounceWithNoSaltIsReadFromItsFolderOrGoesToSuspense(t *testing.T) {
	for _, reader := range []string{"its folder", "another", "the heir"} {
		t.Run(reader, func(t *testing.T) {
			tr, folder := newBareTreasury(newWorld(t), 4), t.TempDir()
			desk, heir, gone := tr.desks[0], tr.desks[1], client.GenerateKey()
			tr.joinAsElder(gone, tr.add(gone))
			x := tr.payAsEarlier(untagged, "", desk, gone, 100, client.Route{}).route.Returns
			tr.convert(desk, folder)
			held, options := uint64(deposit-100), client.WriterOptions{}
			switch reader {
			case "its folder":
				writer := tr.open(tr.client, desk, client.WriterOptions{State: folder})
				try.OK(t, writer.ShowOutputs(client.Header{Number: x.Number}, client.Outgoing{NoteID: x.Note, Payment: usd(gone, 100)}), writer.Close())
				options.State = folder
			case "the heir":
				tr.succeed(desk, heir)
				desk, held = heir, held+deposit
			}
			tr.abandon(gone)
			tr.receiveWith(desk, options, 1)
			tr.expectWaiting(desk, 0)
			if options.State == "" {
				entry := tr.expectBooks(desk, held, 0, 0)[0]
				if err := tr.settle(desk, entry, client.Decision{To: client.ToBalance}); entry.Number != x.Number || !strings.Contains(err.Error(), "amount") {
					t.Errorf("%+v gave %v", entry, err)
				}
				try.OK(t, tr.settle(desk, entry, client.Decision{To: client.ToBalance, Asset: "USD", Amount: 100}))
			}
			tr.expectBooks(desk, held+100, 0, 0)
		})
	}
}

func TestAWalletsFolderProvesItsPaymentsOfTheFirstRelease(t *testing.T) {
	w, wallet, friend, folder := newWorld(t), client.GenerateKey(), client.GenerateKey(), t.TempDir()
	own := client.WriterOptions{State: folder, Accept: client.AcceptAll}
	w.send(usd(wallet, 70))
	w.receiveWith(wallet, own, 1)
	back := w.payAsEarlier(untagged, folder, wallet, friend, 70, client.Route{})
	w.forge(friend, back, back)
	w.receiveWith(wallet, client.WriterOptions{State: folder, Credit: &client.Policy{}}, 2)
	w.expectBalance(wallet, 70)
}

func TestAWalletCannotHaveADeskPassOnACarryOverMessage(t *testing.T) {
	tr, victim, forger := newBareTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
	tr.forge(forger, forgery{to: forger.Address()})
	tr.extend(forger, format.Public{}, seal.OutputKey{}, tr.desks[1].Address(),
		seal.Content{Asset: "USD", Memo: money.CarryMemo(1000), Route: client.Route{PassTo: new(victim.Address())}})
	if note := tr.receive(tr.desks[1], 1)[0]; note.Discarded == "" || note.PassedOn() {
		t.Fatalf("the desk saw %+v", note)
	}
	tr.expectWaiting(victim, 0)
}

func TestTheChainRecordsEveryRemovalOfASender(t *testing.T) {
	tr, second, third := newBareTreasury(newWorld(t), 1), client.GenerateKey(), client.GenerateKey()
	desk := tr.desks[0]
	tr.extendAsEarlier(desk, func(_ *format.Transition, change *ledger.Change) {
		change.Edits = append(change.Edits, ledger.Edit{Key: ledger.PolicyKey, Value: codec.Encode(&client.Policy{Senders: []client.Address{second.Address()}})})
	})
	for _, want := range [][]client.Address{{tr.bank.Address()}, {tr.bank.Address(), second.Address()}} {
		tr.receiveWith(desk, client.WriterOptions{ChoosePolicy: func(recorded *client.Policy) *client.Policy {
			if recorded.Removed == nil || !slices.Equal(recorded.Removed.Senders, want) {
				t.Errorf("the removed are %v, want %v", recorded.Removed, want)
			}
			return &client.Policy{Senders: []client.Address{third.Address()}}
		}}, 0)
	}
}
