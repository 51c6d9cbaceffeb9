package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// payUnowedInFolder is payUnowed with a route. It returns a function that hands over with a folder which shows the payment.
func (tr *treasury) payUnowedInFolder(desk, payee client.Key, amount uint64, route client.Route) (handOver func(heir client.Key)) {
	note := tr.payTagged(desk, payee, amount, route)
	folder := client.WriterOptions{State: tr.t.TempDir()}
	paid := tr.open(tr.client, desk, folder)
	out := client.Outgoing{NoteID: note, Payment: usd(payee, amount), Route: route}
	try.OK(tr.t, errors.Join(paid.Receive(tr.t.Context()), paid.ShowRelayed(out), paid.Close()))
	return func(heir client.Key) {
		paid := tr.open(tr.client, desk, folder)
		try.OK(tr.t, errors.Join(paid.HandOver(tr.t.Context(), heir.Address()), paid.Close()))
	}
}

// returnTo has a key send a return to an heir, which receives it.
func (tr *treasury) returnTo(heir, from client.Key, back forgery) {
	before := len(tr.inbox(heir, 0))
	back.to = heir.Address()
	tr.forge(from, back)
	tr.inbox(heir, before+1)
	tr.receive(heir, 0)
}

func withNewcomer(t *testing.T) (tr *treasury, key client.Key) {
	tr, key = newTreasury(newWorld(t), 3), client.GenerateKey()
	tr.add(key)
	tr.list(tr.desks[0])
	return tr, key
}

func TestAnHeirTakesAnUnowedPaymentBackOnceAndKeepsANewerDebt(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir, last := tr.desks[0], tr.desks[1], tr.desks[2]
	handOver := tr.payUnowedInFolder(desk, key, 60, client.Route{})
	back := returnOf(tr.inbox(key, 1)[0])
	handOver(heir)
	handOver(heir)
	tr.succeed(desk, heir)
	tr.succeed(heir, last)
	tr.pay(last, usd(key, 70))
	held := tr.holding(last)

	larger, diverted := back, back
	larger.amount++
	diverted.route.For = &client.Origin{Partition: client.GenerateKey().Address(), Number: 1}
	for _, forged := range []forgery{larger, diverted} {
		tr.returnTo(last, key, forged)
	}
	tr.returnTo(last, client.GenerateKey(), back)
	tr.expectBalance(last, held)
	for range 2 {
		tr.returnTo(last, key, back)
		tr.expectBalance(last, held+60)
		tr.expectOwed(last, 70)
	}
}

func TestAHandOverDoesNotTellAgainOfAnUnowedPaymentThatTheHeirTookBack(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	handOver := tr.payUnowedInFolder(desk, key, 60, client.Route{})
	back := returnOf(tr.inbox(key, 1)[0])
	for range 2 {
		handOver(heir)
		tr.eventually("the heir has it all", func() bool {
			tr.receive(heir, 0)
			return tr.client.CheckWoundUp(t.Context(), desk) == nil
		})
		tr.returnTo(heir, key, back)
		tr.expectBalance(heir, 2*deposit+60)
	}
}

func TestAnHeirDoesNotTakeBackAnUnowedPaymentThatItsDeskDid(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	handOver := tr.payUnowedInFolder(desk, key, 60, client.Route{})
	back := returnOf(tr.inbox(key, 1)[0])
	tr.returnTo(desk, key, back)
	handOver(heir)
	tr.windUp(desk, heir)
	tr.returnTo(heir, key, back)
	tr.expectBalance(heir, 2*deposit+60)
}

func TestAnHeirGivesAWalletItsUnowedPaymentBack(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir, wallet := tr.desks[0], tr.desks[1], client.GenerateKey()
	handOver := tr.payUnowedInFolder(desk, key, 60, client.Route{For: &client.Origin{Partition: wallet.Address(), Number: 1}, Whole: 90})
	back := returnOf(tr.inbox(key, 1)[0])
	handOver(heir)
	tr.windUp(desk, heir)
	for range 2 {
		tr.returnTo(heir, key, back)
		tr.expectOwed(heir, 60)
	}
	tr.expectBalance(heir, 2*deposit)
	tr.settleUntil(60, wallet)
}

// No folder shows either payment. The second has a debt, as release f7033b7 recorded one.
func TestOnlyTheReturnOfAPaymentWithADebtDrawsOnItAtAnHeir(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	tr.payUnowed(desk, key, 60)
	tr.payUnowed(desk, key, 70, ledger.Edit{Key: ledger.OwedKey(key.Address(), "USD"), Value: codec.Encode(&ledger.Sum{Lo: 70})})
	tr.pay(desk, usd(key, 80))
	back := map[uint64]forgery{}
	for _, note := range tr.inbox(key, 3) {
		back[note.Amount] = returnOf(note)
	}
	tr.succeed(desk, heir)
	held := tr.holding(heir)
	tr.returnTo(heir, key, back[60])
	tr.expectOwed(heir, 150)
	tr.returnTo(heir, key, back[70])
	tr.returnTo(heir, key, back[80])
	tr.expectOwed(heir, 0)
	tr.expectBalance(heir, held+150)
	tr.expectWaiting(heir, 1)
}

// The listed key is another treasury's desk, which leaves too.
func TestAnUnowedPaymentComesBackThroughItsPayeesHeir(t *testing.T) {
	ours, theirs := twoTreasuries(t)
	desk, heir, key, branch := ours.desks[0], ours.desks[1], theirs.desks[0], theirs.desks[1]
	ours.add(key)
	ours.list(desk)
	ours.payUnowedInFolder(desk, key, 60, client.Route{})(heir)
	theirs.receive(key, 1)
	theirs.succeed(key, branch)
	ours.windUp(desk, heir)
	ours.settleUntil(2*deposit+60, branch, heir)
}

func TestADeskCannotLeaveUntilItsHeirKnowsOfItsUnowedPayments(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	tr.payUnowed(desk, key, 60)
	writer := tr.open(tr.client, desk, client.WriterOptions{})
	try.OK(t, errors.Join(writer.Claim(t.Context()), writer.HandOverAsBefore(t.Context(), heir.Address()), writer.Close()))
	if err := tr.client.CheckWoundUp(t.Context(), desk); !errors.Is(err, client.ErrStranded) || !strings.Contains(err.Error(), "Hand over again") {
		t.Fatalf("got %v, want the advice to hand over again", err)
	}
	tr.succeed(desk, heir)
}
