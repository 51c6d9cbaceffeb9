package check

import "noterelay.example/noterelay/internal/bench/history"

// A fill is what each party's books say of a take that pays 5. A zero is a leg that is missing.
type fill struct{ debited, bought, holds, credited, sold, told uint64 }

// fairly is the fill of a wallet's first take that gets so much.
func fairly(got uint64) fill { return fill{5, got, got, 5, got, got} }

// quote has the maker give so much for 5.
func (w *world) quote(maker *writer, give uint64) {
	w.Quotes.Add(history.Quote{Maker: maker.party, Give: 100 * give, Want: 500, From: w.tick()})
}

func (w *world) take(maker, teller *writer, id history.Ref, f fill) {
	outcome := history.InDoubt
	if f.told > 0 {
		outcome = history.Saved
	}
	w.try(maker, id, 5, outcome)
	w.Takes.Add(history.Take{Payment: id, Least: 3, Got: f.told})
	book := func(by *writer, entry history.Entry, amount uint64) {
		if amount > 0 {
			w.book(by, history.Booking{Entry: entry, Ref: id, Wallet: w.wallet.party, Amount: amount})
		}
	}
	book(teller, history.Debited, f.debited)
	book(teller, history.Bought, f.bought)
	book(teller, history.Holds, f.holds)
	book(maker, history.Credited, f.credited)
	book(maker, history.Sold, f.sold)
}

// trading plays a story once the desk a offers 4 for 5, at the teller b.
func trading(play story) story {
	return withWages(func(w *world, a, b *writer) {
		w.quote(a, 4)
		play(w, a, b)
		w.Drained.Add(a.party)
	})
}

func oneTake(change func(*fill)) story {
	return trading(func(w *world, a, b *writer) {
		f := fairly(4)
		change(&f)
		w.take(a, b, 1, f)
	})
}

// dearly has a take of 5 meet a price at which 4 buy as much.
func dearly(f fill) story {
	return trading(func(w *world, a, b *writer) {
		w.Quotes.Add(history.Quote{Maker: a.party, Give: 3, Want: 4, From: w.tick()})
		w.take(a, b, 1, f)
	})
}

var tradeBreaches = []breach{
	{"a taker pays, and gets nothing", []Rule{OneLeg}, oneTake(func(f *fill) { f.bought = 0 })},
	{"a taker gets its leg, and pays nothing", []Rule{OneLeg}, oneTake(func(f *fill) { *f = fill{bought: 4, holds: 4} })},
	{"a maker never gets its leg", []Rule{OneLeg}, oneTake(func(f *fill) { f.credited, f.sold = 0, 0 })},
	{"a maker gives more than the taker gets", []Rule{OneLeg}, oneTake(func(f *fill) { f.sold++ })},
	{"a taker's account lacks what it has bought", []Rule{OneLeg}, oneTake(func(f *fill) { f.holds = 0 })},
	{"a maker gets the leg of a take that was not filled", []Rule{Overcredited}, oneTake(func(f *fill) { *f = fill{credited: 5, sold: 4} })},
	{"a take is saved, and not filled", []Rule{Unpaid}, oneTake(func(f *fill) { *f = fill{told: 4} })},
	{"a fill is at a price that nobody quoted", []Rule{WrongPrice}, oneTake(func(f *fill) { *f = fairly(3) })},
	{"a taker pays less than its units cost", []Rule{WrongPrice}, oneTake(func(f *fill) { f.debited-- })},
	{"a taker pays more than its units cost", []Rule{WrongPrice}, dearly(fill{5, 3, 3, 5, 3, 3})},
	{"a taker is told of more than it got", []Rule{WrongPrice}, oneTake(func(f *fill) { f.told++ })},
	{"a repeat is told another amount", []Rule{OutcomeChanged}, trading(func(w *world, a, b *writer) {
		w.take(a, b, 1, fairly(4))
		w.take(a, b, 1, fill{told: 3})
	})},
	{"a fill is below the taker's least", []Rule{WrongPrice}, trading(func(w *world, a, b *writer) {
		w.quote(a, 2)
		w.take(a, b, 1, fairly(2))
	})},
	{"a teller goes back to an earlier price", []Rule{WrongPrice}, trading(func(w *world, a, b *writer) {
		w.quote(a, 3)
		w.take(a, b, 1, fairly(3))
		w.take(a, b, 2, fill{5, 4, 7, 5, 4, 4})
	})},
	{"a fill is at a price that was quoted only later", []Rule{WrongPrice}, trading(func(w *world, a, b *writer) {
		w.take(a, b, 1, fairly(3))
		w.quote(a, 3)
	})},
}

var tradesAllowed = map[string]story{
	"a taker keeps its change":        dearly(fill{4, 3, 3, 4, 3, 3}),
	"a take in doubt has neither leg": oneTake(func(f *fill) { *f = fill{} }),
	"a take in doubt has both legs":   oneTake(func(f *fill) { f.told = 0 }),
	"a teller is late to one price, and skips another": trading(func(w *world, a, b *writer) {
		w.quote(a, 6)
		w.take(a, b, 1, fairly(4))
		w.quote(a, 3)
		w.take(a, b, 2, fill{5, 3, 7, 5, 3, 3})
	}),
	"a fill waits for a maker that was not drained": withWages(func(w *world, a, b *writer) {
		w.quote(a, 4)
		w.take(a, b, 1, fill{debited: 5, bought: 4, holds: 4, told: 4})
	}),
}
