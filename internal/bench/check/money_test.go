package check

import (
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// book commits a transition of d that does nothing but this.
func (w *world) book(d *writer, b history.Booking) {
	b.Step = w.step(d, nil).Step
	w.Bookings.Add(b)
}

// payOut has a desk pay the wallet under an id. It may take that back after a minute.
func (w *world) payOut(d *writer, id history.Ref, amount uint64) {
	w.book(d, history.Booking{Entry: history.PaidOut, Ref: id, Wallet: w.wallet.party, Amount: amount, RecallFrom: w.now.Add(time.Minute)})
}

func (w *world) recall(d *writer, id history.Ref, amount uint64) {
	w.book(d, history.Booking{Entry: history.Recalled, Ref: id, Wallet: w.wallet.party, Amount: amount})
}

func (w *world) openAccount(d *writer) {
	w.book(d, history.Booking{Entry: history.Opened, Wallet: w.wallet.party})
}

// try has the wallet pay for an order, whose number is also the payment's id.
func (w *world) try(shop *writer, order history.Ref, price uint64, outcome history.Outcome) {
	w.Tries.Add(history.Try{Payment: order, Order: order, Payer: w.wallet.party, To: shop.party, Amount: price, Outcome: outcome})
}

func (w *world) debit(order history.Ref) {
	w.book(w.wallet, history.Booking{Entry: history.Debited, Ref: order})
}

func (w *world) credit(shop *writer, order history.Ref, amount uint64) {
	w.book(shop, history.Booking{Entry: history.Credited, Ref: order, Amount: amount})
}

func (w *world) buy(shop *writer, order history.Ref, price uint64) {
	w.debit(order)
	w.try(shop, order, price, history.Saved)
	w.credit(shop, order, price)
}

// withWages plays a story once the desk a has paid the wallet 10, under the id 100.
func withWages(play story) story {
	return func(w *world, a, b *writer) {
		w.payOut(a, 100, 10)
		play(w, a, b)
	}
}

var moneyBreaches = []breach{
	{"two shops each credit all that a wallet has", []Rule{Overspent}, withWages(func(w *world, a, b *writer) {
		w.buy(a, 1, 10)
		w.buy(b, 2, 10)
	})},
	{"a later payout hides a double spend", []Rule{Overspent}, withWages(func(w *world, a, b *writer) {
		w.buy(a, 1, 10)
		w.buy(b, 2, 10)
		w.payOut(a, 101, 10)
	})},
	{"a shop credits money that was made up", []Rule{Overspent}, func(w *world, a, _ *writer) { w.buy(a, 1, 1) }},
	{"a payout that never committed is spent", []Rule{Overspent}, func(w *world, a, b *writer) {
		w.Bookings.Add(history.Booking{Step: w.sign(w.draft(a, nil)).Step, Entry: history.PaidOut, Wallet: w.wallet.party, Amount: 10})
		w.buy(b, 1, 10)
		w.readChains()
	}},
	{"a repeat pays again", []Rule{PaidTwice}, withWages(func(w *world, a, _ *writer) {
		w.buy(a, 1, 3)
		w.debit(1)
		w.try(a, 1, 3, history.Saved)
	})},
	{"a repeat is refused after the payment was saved", []Rule{OutcomeChanged}, withWages(func(w *world, a, _ *writer) {
		w.buy(a, 1, 3)
		w.try(a, 1, 3, history.Refused)
	})},
	{"a refused purchase is debited", []Rule{RefusedAppeared}, withWages(func(w *world, a, _ *writer) {
		w.try(a, 1, 3, history.Refused)
		w.debit(1)
	})},
	{"a saved purchase is never debited", []Rule{Unpaid}, func(w *world, a, _ *writer) { w.try(a, 1, 3, history.Saved) }},
	{"a shop credits an order twice", []Rule{Overcredited}, withWages(func(w *world, a, _ *writer) {
		w.buy(a, 1, 3)
		w.credit(a, 1, 3)
	})},
	{"another shop credits an order", []Rule{Overcredited}, withWages(func(w *world, a, b *writer) {
		w.debit(1)
		w.try(a, 1, 3, history.Saved)
		w.credit(b, 1, 3)
	})},
	{"a shop credits an order that nobody placed", []Rule{Overcredited}, func(w *world, a, _ *writer) { w.credit(a, 1, 3) }},
	{"a shop credits a refused order", []Rule{Overcredited}, withWages(func(w *world, a, _ *writer) {
		w.try(a, 1, 3, history.Refused)
		w.credit(a, 1, 3)
	})},
	{"a payout is recalled early", []Rule{WrongRecall}, withWages(func(w *world, _, b *writer) { w.recall(b, 100, 10) })},
	{"a payout is recalled twice", []Rule{WrongRecall}, withWages(func(w *world, _, b *writer) {
		w.wait(time.Hour)
		w.recall(b, 100, 10)
		w.recall(b, 100, 10)
	})},
	{"more is recalled than was paid", []Rule{WrongRecall}, withWages(func(w *world, _, b *writer) {
		w.wait(time.Hour)
		w.recall(b, 100, 11)
	})},
	{"a payout is recalled from an open account", []Rule{WrongRecall}, withWages(func(w *world, _, b *writer) {
		w.wait(time.Hour)
		w.openAccount(b)
		w.recall(b, 100, 10)
	})},
	{"a recalled payout is spent", []Rule{Overspent}, withWages(func(w *world, a, b *writer) {
		w.wait(time.Hour)
		w.recall(b, 100, 10)
		w.buy(a, 1, 1)
	})},
}

var moneyAllowed = map[string]story{
	"a purchase in doubt is repeated, and arrives in parts": withWages(func(w *world, a, _ *writer) {
		w.try(a, 1, 10, history.InDoubt)
		w.debit(1)
		w.credit(a, 1, 4)
		w.try(a, 1, 10, history.Saved)
		w.credit(a, 1, 6)
	}),
	"one of two copies of a wallet loses": withWages(func(w *world, a, b *writer) {
		w.Bookings.Add(history.Booking{Step: w.sign(w.draft(w.wallet, nil)).Step, Entry: history.Debited, Ref: 2})
		w.buy(a, 1, 10)
		w.try(b, 2, 10, history.Refused)
	}),
	"the same credit is signed twice": withWages(func(w *world, a, _ *writer) {
		w.buy(a, 1, 10)
		w.Bookings.Add(history.Booking{Step: a.chain[1].Step, Entry: history.Credited, Ref: 1, Amount: 10})
	}),
	"a payout is recalled just before the account is opened": withWages(func(w *world, a, b *writer) {
		w.payOut(a, 101, 5)
		w.wait(time.Hour)
		w.recall(b, 100, 10)
		w.openAccount(b)
		w.buy(a, 1, 5)
	}),
}
