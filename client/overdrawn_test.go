package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
)

// overdraw has a listed key spend 10 that left no debt, once pay has given it 80 that did. It returns the return of those 80.
func (tr *treasury) overdraw(desk, key client.Key, pay func()) forgery {
	tr.payUnowed(desk, key, 10)
	tr.receive(key, 1)
	pay()
	back := returnOf(tr.inbox(key, 1)[0])
	tr.pay(key, usd(desk, 10))
	tr.receive(desk, 1)
	tr.expectOwed(desk, 70)
	return back
}

func TestAListedKeysOlderMoneyLosesNoReturnOfANewerPayment(t *testing.T) {
	tr, key := withNewcomer(t)
	desk := tr.desks[0]
	back := tr.overdraw(desk, key, func() { tr.pay(desk, usd(key, 80)) })
	held, neverPaid := tr.holding(desk), back
	neverPaid.amount++
	for _, note := range []forgery{back, back, neverPaid} {
		tr.returnTo(desk, key, note)
	}
	tr.expectWaiting(desk, 2)
	tr.expectBalance(desk, held)

	tr.list(desk, key)
	tr.returnTo(desk, key, neverPaid)
	tr.expectWaiting(desk, 0)
	tr.expectBalance(desk, held+80)
	tr.expectOwed(desk, 0)
}

// Otherwise the key could spend what a wallet of its own pays it, and have that refunded too.
func TestOnlyADebtEndsTheWaitOfAWalletsPaymentToAListedKey(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, wallet := tr.desks[0], client.GenerateKey()
	back := tr.overdraw(desk, key, func() {
		tr.pay(desk, usd(wallet, 80))
		tr.receive(wallet, 1)
		tr.pay(wallet, usd(key, 80))
		tr.receive(desk, 1)
	})
	tr.returnTo(desk, key, back)
	tr.list(desk, key)
	tr.expectWaiting(desk, 1)
	tr.expectOwed(desk, 70)

	held := tr.holding(desk)
	tr.pay(desk, usd(key, 10))
	tr.settleUntil(80, desk, wallet)
	for _, note := range tr.inbox(key, 2) {
		tr.returnTo(desk, key, returnOf(note))
	}
	tr.expectWaiting(desk, 0)
	tr.expectBalance(desk, held)
	tr.expectOwed(desk, 80)
}

func TestAnHeirThatTakesAListedKeysWordDoesNotOweThatMoneyToo(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	back := tr.overdraw(desk, key, func() { tr.pay(desk, usd(key, 80)) })
	tr.succeed(desk, heir)
	held := tr.holding(heir)
	tr.returnTo(heir, key, back)
	tr.expectBalance(heir, held)
	tr.list(heir, key)
	tr.expectBalance(heir, held+80)
	tr.expectOwed(heir, 0)
}

func TestAnHeirThatTakesAListedKeysWordForOlderMoneyKeepsANewerDebt(t *testing.T) {
	tr, key := withNewcomer(t)
	desk, heir := tr.desks[0], tr.desks[1]
	tr.payUnowed(desk, key, 100)
	back := returnOf(tr.inbox(key, 1)[0])
	tr.pay(desk, usd(key, 80))
	tr.succeed(desk, heir)
	held := tr.holding(heir)
	tr.list(heir, key)
	tr.returnTo(heir, key, back)
	tr.expectBalance(heir, held+100)
	tr.expectOwed(heir, 80)
}
