package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// withListedKey returns a treasury of three desks that also lists a key which never joins.
func withListedKey(t *testing.T) (tr *treasury, key client.Key) {
	tr, key = newBareTreasury(newWorld(t), 3), client.GenerateKey()
	tr.add(key)
	tr.list(tr.desks[0])
	return tr, key
}

// payAndConvert has a desk pay as an earlier release did, and convert its chain from the folder that shows that.
func (tr *treasury) payAndConvert(desk, payee client.Key, amount uint64, route client.Route) forgery {
	folder := tr.t.TempDir()
	back := tr.payAsEarlier(tagged, folder, desk, payee, amount, route)
	tr.convert(desk, folder)
	return back
}

// handOverAll has a desk hand over, and waits until its heir has consumed that.
func (tr *treasury) handOverAll(desk, heir client.Key) {
	try.OK(tr.t, tr.handOver(desk, heir))
	tr.eventually("the heir has it all", func() bool {
		tr.receive(heir, 0)
		return tr.client.CheckWoundUp(tr.t.Context(), desk) == nil
	})
}

// The return draws on the newer debt, and the entry for the older payment makes that up.
func TestAnUnowedPaymentThatComesBackToALaterHeirCostsNoNewerMoney(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir, last := tr.desks[0], tr.desks[1], tr.desks[2]
	back := tr.payAndConvert(desk, key, 60, client.Route{})
	try.OK(t, tr.handOver(desk, heir), tr.handOver(desk, heir))
	tr.succeed(desk, heir)
	tr.succeed(heir, last)
	tr.payOwed(last, key, 70, client.Route{})

	tr.returnTo(last, client.GenerateKey(), back)
	tr.expectBooks(last, 3*deposit-130, 70, 60)
	tr.returnTo(last, key, back)
	entry := tr.expectBooks(last, 3*deposit-70, 10, 60)[0]
	try.OK(t, tr.settle(last, entry, client.Decision{To: client.ToWallet}))
	tr.expectBooks(last, 3*deposit-70, 70, 0)
}

func TestAnHeirCreditsNoMoreThanAnUnowedPayment(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir := tr.desks[0], tr.desks[1]
	larger := tr.payAndConvert(desk, key, 60, client.Route{})
	larger.amount++
	tr.succeed(desk, heir)
	tr.returnTo(heir, key, larger)
	tr.expectBalance(heir, 2*deposit-60)
}

func TestAHandOverDoesNotTellAgainOfAnUnowedPaymentThatTheHeirTookBack(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir := tr.desks[0], tr.desks[1]
	back := tr.payAndConvert(desk, key, 60, client.Route{})
	for range 2 {
		tr.handOverAll(desk, heir)
		tr.returnTo(heir, key, back)
		tr.expectBalance(heir, 2*deposit)
	}
}

func TestAnHeirDoesNotTakeBackAnUnowedPaymentThatItsDeskDid(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir := tr.desks[0], tr.desks[1]
	back := tr.payAndConvert(desk, key, 60, client.Route{})
	tr.returnTo(desk, key, back)
	tr.succeed(desk, heir)
	tr.expectBooks(heir, 2*deposit, 0, 0)
	tr.returnTo(heir, key, back)
	tr.expectBalance(heir, 2*deposit)
}

func TestAnHeirGivesAWalletItsUnowedPaymentBack(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir, wallet := tr.desks[0], tr.desks[1], client.GenerateKey()
	back := tr.payAndConvert(desk, key, 60, client.Route{For: &client.Origin{Partition: wallet.Address(), Number: 1}, Whole: 90})
	tr.succeed(desk, heir)
	for range 2 {
		tr.returnTo(heir, key, back)
		tr.expectOwed(heir, 60)
	}
	tr.expectBalance(heir, 2*deposit-60)
	tr.expectAccount(wallet, 60, heir)
}

// No folder shows the first payment, which left no debt.
func TestAnHeirLosesNoReturnWhenAnUnrecordedOneDrawsOnItsDebt(t *testing.T) {
	tr, key := withListedKey(t)
	desk, heir := tr.desks[0], tr.desks[1]
	older := tr.payAsEarlier(tagged, "", desk, key, 60, client.Route{})
	tr.payOwed(desk, key, 80, client.Route{})
	newer := tr.returnOfThe(80, key, 2)
	tr.succeed(desk, heir)
	tr.returnTo(heir, key, older, newer)
	for _, entry := range tr.expectBooks(heir, 2*deposit-80, 0, 80) {
		if entry.Amount > 0 { // the other says only that the key may have been paid
			try.OK(t, tr.settle(heir, entry, client.Decision{To: client.ToBalance}))
		}
	}
	tr.expectBooks(heir, 2*deposit, 0, 0)
}

// returnOfThe returns what a key would send back for the note of that amount, among so many that wait for it.
func (w *world) returnOfThe(amount uint64, key client.Key, among int) forgery {
	notes := w.inbox(key, among)
	return returnOf(notes[slices.IndexFunc(notes, func(n client.Incoming) bool { return n.Amount == amount })])
}

// The listed key is another treasury's desk, which leaves too.
func TestAnUnowedPaymentComesBackThroughItsPayeesHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, key, branch := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1]
	ours.add(key)
	ours.list(desk)
	back := ours.payAndConvert(desk, key, 60, client.Route{})
	theirs.receive(key, 1)
	theirs.succeed(key, branch)
	ours.succeed(desk, heir)
	theirs.standIn(branch, key, heir, back)
	ours.settleUntil(2*deposit, branch, heir)
	ours.expectBooks(heir, 2*deposit, 0, 0)
}

// The key spends 10 that left no debt, which draws on the debt for a newer 80. Then it turns those down.
func TestAListedKeysOlderMoneyLosesNoReturnOfANewerPayment(t *testing.T) {
	for _, judge := range []string{"the desk", "its heir"} {
		t.Run(judge, func(t *testing.T) {
			tr, key := withListedKey(t)
			desk, all := tr.desks[0], uint64(deposit)
			tr.payAndConvert(desk, key, 10, client.Route{})
			tr.receive(key, 1)
			tr.payOwed(desk, key, 80, client.Route{})
			back := tr.returnOfThe(80, key, 1)
			tr.forge(key, spendVia(desk, desk, 10))
			tr.receive(desk, 1)
			if judge == "its heir" {
				tr.succeed(desk, tr.desks[1])
				desk, all = tr.desks[0], 2*deposit
			}
			tr.returnTo(desk, key, back)
			tr.expectBooks(desk, all, 0, 0)
			neverPaid := back
			neverPaid.amount++
			tr.returnTo(desk, key, back, neverPaid)
			tr.expectBalance(desk, all)
		})
	}
}

// However often a desk hands over, its heir can take back each earlier payout once.
func TestHandOversTellTheHeirOfEachPayoutOnce(t *testing.T) {
	tr, bank := newBareTreasury(newWorld(t), 2), client.GenerateKey()
	desk, heir := tr.desks[0], tr.desks[1]
	tr.list(desk, bank)
	back := tr.payAndConvert(desk, bank, 100, client.Route{Payout: true})
	try.OK(t, tr.handOver(desk, heir))
	for range 2 {
		tr.handOverAll(desk, heir)
		tr.returnTo(heir, bank, back)
		tr.expectBooks(heir, 2*deposit, 0, 0)
	}
}

// The bank is listed, and its heir is not. So the heir's word is worth no more than an entry, and a stranger's nothing.
func TestAnUnrecordedPayoutThatItsBanksHeirSendsOnGoesToSuspense(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, bank, branch, stranger := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1], theirs.desks[2]
	ours.list(desk, bank)
	ours.list(heir, bank)
	back := ours.payAsEarlier(tagged, "", desk, bank, 100, client.Route{Payout: true})
	try.OK(t, ours.handOver(desk, heir))
	theirs.receive(bank, 1)
	theirs.succeed(bank, branch)
	ours.succeed(desk, heir)
	ours.eventually("the return waits for the heir", func() bool {
		ours.receive(branch, 0)
		return len(ours.inbox(heir, 0)) > 0
	})
	ours.standIn(stranger, bank, heir, back)
	ours.inbox(heir, 2)
	ours.eventually("both are consumed", func() bool {
		ours.receive(heir, 0)
		return len(ours.inbox(heir, 0)) == 0
	})
	entry := ours.expectBooks(heir, 2*deposit-100, 0, 100)[0]
	try.OK(t, ours.settle(heir, entry, client.Decision{To: client.ToBalance}))
	ours.expectBooks(heir, 2*deposit, 0, 0)
}
