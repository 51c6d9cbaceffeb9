package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

// endClaimPeriod starts the tellers again, with clocks that are past it. It returns a client with such a clock.
func (tr *treasury) endClaimPeriod() *client.Client {
	later := patient
	later.Now = func() time.Time { return time.Now().Add(format.DefaultClaimPeriod + time.Minute) }
	for i, key := range tr.tellers {
		try.OK(tr.t, tr.tellerWriters[i].Close())
		teller := tr.open(tr.connect(later), key, client.WriterOptions{})
		go func() { _ = teller.Follow(tr.t.Context()) }() // a teller that stops fails whatever waits for it
	}
	return tr.connect(later)
}

// awaitFate waits until the key alone tells that fate of an id.
func (w *world) awaitFate(key client.Key, id string, want client.Fate) {
	w.t.Helper()
	w.eventually(id+" is "+string(want), func() bool {
		legs := []client.Leg{try.Value(w.client.Find(w.t.Context(), key, id)).Leg()}
		try.OK(w.t, w.client.Trace(w.t.Context(), key, 0, legs))
		return legs[0].Fate == want
	})
}

func TestOnlyAnUnclaimedPaymentIsRecalledAndOnlyOnce(t *testing.T) {
	for _, kind := range []string{"a desk", "a wallet"} {
		t.Run(kind, func(t *testing.T) {
			tr, friend, lost := newTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey()
			payer, atShop := tr.desks[0], client.Waiting
			if kind == "a wallet" {
				payer, atShop = tr.paidWallet(deposit), client.Arrived
			}
			first := tr.device(payer)
			astray := try.Value(first.ChooseID(t.Context(), usd(lost, 100)))
			for id, to := range map[string]client.Key{astray: lost, "gift": friend, "lamp": tr.desks[1]} {
				expect(t, result(first.Pay(t.Context(), id, usd(to, 100))), client.Saved)
			}
			tr.awaitFate(payer, "gift", client.Unclaimed)
			tr.awaitUSD(friend, 100)
			tr.awaitFate(payer, "gift", client.Arrived)
			tr.awaitFate(payer, "lamp", atShop)
			tr.awaitFate(payer, astray, client.Unclaimed)

			recall := func(id string) client.Result { return result(tr.device(payer).Recall(t.Context(), id)) }
			expect(t, recall(astray), client.Refused, client.ErrTooSoon)
			later := tr.endClaimPeriod()
			recall = func(id string) client.Result {
				return result(tr.open(later, payer, client.WriterOptions{}).Recall(t.Context(), id))
			}
			expect(t, recall("gift"), client.Refused, client.ErrClaimed)
			expect(t, recall("lamp"), client.Refused, client.ErrClaimed)
			expect(t, recall("nothing"), client.Refused, client.ErrUnknownKey)
			tr.awaitFate(payer, astray, client.Unclaimed) // asking takes nothing back
			for range 2 {
				expect(t, recall(astray), client.Saved)
				tr.awaitFate(payer, astray, client.Returned)
				tr.eventually("the money is back", func() bool {
					try.OK(t, tr.device(payer).Receive(t.Context()))
					return try.Value(tr.client.Balance(t.Context(), payer)).Balances.Of("USD").Equals64(deposit - 200)
				})
			}
			tr.expectBalance(lost, 0)
			tr.expectBalance(friend, 100)
		})
	}
}

func TestARecallTakesBackTheUnclaimedPartOfABatch(t *testing.T) {
	tr, friend := newTreasury(newWorld(t), 1), client.GenerateKey()
	desk := tr.device(tr.desks[0])
	try.Value(desk.PayAll(t.Context(), "payroll", usd(friend, 100), usd(client.GenerateKey(), 20), usd(client.GenerateKey(), 3)))
	tr.awaitUSD(friend, 100)
	tr.eventually("the credits", func() bool {
		return tr.tellerWriters[0].State().Balances.Of("USD").Add(tr.tellerWriters[1].State().Balances.Of("USD")).Equals64(123)
	})
	desk = tr.open(tr.endClaimPeriod(), tr.desks[0], client.WriterOptions{})
	go func() { _ = desk.Follow(t.Context()) }() // the balance shows that it ran
	expect(t, result(desk.Recall(t.Context(), "payroll")), client.Saved)
	tr.awaitUSD(tr.desks[0], deposit-100)
}

func TestADeskThatHasLeftRecallsAPaymentForItsHeir(t *testing.T) {
	tr := newTreasury(newWorld(t), 2)
	desk, heir := tr.desks[0], tr.desks[1]
	expect(t, result(tr.device(desk).Pay(t.Context(), "astray", usd(client.GenerateKey(), 30))), client.Saved)
	tr.awaitFate(desk, "astray", client.Unclaimed)
	tr.succeed(desk, heir)
	recall := func(c *client.Client) client.Result {
		return result(tr.open(c, desk, client.WriterOptions{}).Recall(t.Context(), "astray"))
	}
	expect(t, recall(tr.client), client.Refused, client.ErrTooSoon)
	later := tr.endClaimPeriod()
	for range 2 {
		expect(t, recall(later), client.Saved)
		tr.settleUntil(2*deposit, heir)
	}
}
