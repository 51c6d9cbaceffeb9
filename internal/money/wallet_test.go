package money

import (
	"slices"
	"testing"

	"lukechampine.com/uint128"
	"pgregory.net/rapid"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// The account hovers at the number of assets from which advices are partial.
func TestAViewIsRightOrKnowsThatItIsStale(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		home, wallet := newChain(teller), newChain(alice)
		var advices []*slip.Advice
		history := []ledger.Balances{nil}
		book := func(note *Note) {
			d := home.draft()
			d.Book(note)
			home.commit(t, d)
			advices = append(advices, only[*slip.Advice](t, d.Outputs))
			history = append(history[:advices[len(advices)-1].Number], d.account(slip.WalletOf(alice)).Balances)
		}
		for i := range slip.MaxListed {
			book(wages(alice, assetAt(i), 1))
		}
		advices = advices[len(advices)-1:]
		for range 12 {
			i := rapid.IntRange(0, 3).Draw(r, "asset")
			book([]*Note{
				wages(alice, assetAt(slip.MaxListed+i), 1), purchase(alice, i, shop, assetAt(i), 1), {From: alice, Slip: new(slip.Inquiry)},
			}[rapid.IntRange(0, 2).Draw(r, "kind")])
		}
		inOrder := rapid.Bool().Draw(r, "in order")
		if !inOrder {
			advices = rapid.Permutation(advices).Draw(r, "order")[:rapid.IntRange(0, len(advices)).Draw(r, "heard")]
		}
		for _, advice := range advices {
			wallet.book(t, Read, from(teller, advice))
			if view := wallet.draft().View(treasuryID); view.Stale && inOrder || !view.Stale && !slices.Equal(view.Balances, history[view.Number]) {
				r.Fatalf("after %+v the view is %+v", advice, view)
			}
		}
		book(&Note{From: alice, Slip: new(slip.Inquiry)})
		wallet.book(t, Read, from(teller, advices[len(advices)-1]))
		if view := wallet.draft().View(treasuryID); view.Stale || !view.Open || !slices.Equal(view.Balances, history[len(history)-1]) {
			r.Fatalf("after an inquiry the view is %+v", view)
		}
	})
}

func TestOnlyTheHomesAdviceCounts(t *testing.T) {
	c := newChain(alice)
	c.book(t, Read, from(desk, &slip.Advice{Number: 1, Balances: holdingEach(1)}))
	if len(c.records) > 0 {
		t.Error("a wallet believes a desk's advice")
	}
}

func TestAThiefsOrderIsIgnored(t *testing.T) {
	c, stolen := newChain(teller), purchase(shop, 1, bob, "USD", 5)
	c.book(t, Credited, wages(shop, "USD", 5))
	stolen.Refusal.Reason = slip.ReplacedKey
	c.book(t, Read, stolen)
	c.book(t, Paid, purchase(shop, 1, bank, "USD", 5))
}

func dollars(amount uint64) ledger.Balances {
	return ledger.Balances{{Asset: "USD", Amount: uint128.From64(amount)}}
}

func TestAConversionTakesOutWhatDesksOwe(t *testing.T) {
	abandoned, left := addressOf(7), addressOf(8)
	for balance, want := range map[uint64]uint64{100: 100 - 30 - 5 - 20, 40: 0} {
		c := newChain(alice)
		c.balances = dollars(balance)
		c.records[ledger.BackingKey("USD")] = codec.Encode(&ledger.Backing{{Desk: desk, Amount: 30}, {Desk: abandoned, Amount: 5}, {Desk: left, Amount: 20}})
		convert := func(d *Draft) Verdict { return d.Convert("USD") }
		c.do(t, Waits, convert)
		c.Answers = map[Need]Answer{
			{Question: Heirs, Desk: desk}: {Yes: true}, {Question: Heirs, Desk: abandoned}: {}, {Question: Heirs, Desk: left}: {Yes: true, Heirs: []format.Address{shop}},
		}
		c.do(t, Read, convert)
		c.do(t, Read, convert)
		c.Answers[Need{Question: Heirs, Desk: shop}] = Answer{Yes: true}
		if dues, _ := c.draft().Dues(); !slices.Equal(dues, []Due{{desk, "USD", ledger.Sum{Lo: 30}, false}, {abandoned, "USD", ledger.Sum{Lo: 5}, true}, {shop, "USD", ledger.Sum{Lo: 20}, false}}) {
			t.Errorf("it waits for %v", dues)
		}
		c.book(t, Read, from(teller, &slip.Advice{Event: slip.Stated, Desks: []format.Address{desk, abandoned}}))
		c.book(t, Read, from(teller, &slip.Advice{Event: slip.Swept, Party: shop, Asset: "USD"}))
		if short := c.sum(shortfallKey("USD")).Lo; balance+short != want+55 || c.records[RecountedKey] == nil {
			t.Errorf("of %d, the shortfall is %d, in %q", balance, short, c.records)
		}
		delete(c.records, shortfallKey("USD"))
		delete(c.records, RecountedKey)
		if got := c.balances.Of("USD").Lo; got != want || len(c.records) > 0 {
			t.Errorf("of %d, %d is left, and %d records", balance, got, len(c.records))
		}
	}
}

func TestOldTagsProveAnEarlierReturn(t *testing.T) {
	returned := func(sender, payer format.Address, route seal.Route, tagged bool) *Note {
		route.Returns = &seal.Origin{Partition: payer, Number: 1}
		return &Note{Stamp: &format.Stamp{Partition: sender, Number: 1}, From: sender, Plain: &seal.Content{Asset: "USD", Amount: 5, Route: route}, Tagged: tagged}
	}
	lone := newChain(alice)
	lone.book(t, Read, returned(bob, alice, seal.Route{}, false))
	lone.book(t, Credited, returned(bob, alice, seal.Route{}, true))

	c, cashOut := newChain(desk), seal.Route{Payout: true, For: &seal.Origin{Partition: alice}}
	c.records[ledger.PaidOutKey(desk, bank, "USD")] = codec.Encode(&ledger.Sum{Lo: 10})
	c.book(t, Credited, returned(bank, desk, cashOut, true))
	c.book(t, Suspended, returned(bank, desk, cashOut, false))
	c.book(t, Read, returned(bank, desk, cashOut, false))
	if owed, kept := c.sum(ledger.OwedKey(alice, "USD")), c.sum(SuspenseKey(slip.WalletOf(alice), "USD")); owed.Lo != 5 || kept.Lo != 5 {
		t.Errorf("the desk owes %v, and has %v in suspense", owed, kept)
	}
}

func TestAnEarlierHandOverIsInherited(t *testing.T) {
	debt, paidOut := ledger.OwedKey(alice, "USD"), ledger.PaidOutKey(desk, bank, "USD")
	estate := &ledger.Estate{Debts: ledger.DebtList{{Key: debt, Sum: ledger.Sum{Lo: 5}}}, PaidOut: []ledger.Debt{{Key: paidOut, Sum: ledger.Sum{Lo: 7}}}}
	c, note := newChain(shop), from(desk, nil)
	note.Plain = &seal.Content{Memo: codec.Encode(estate), Route: seal.Route{Debts: true}}
	c.book(t, Credited, note)
	note.Stamp.Account = format.Hash{7}
	c.book(t, Read, note)
	if c.sum(debt).Lo != 5 || c.sum(paidOut).Lo != 7 {
		t.Errorf("the heir has %q", c.records)
	}
}

func TestADeskHasSweptOnceAllItsSweepsAreIn(t *testing.T) {
	payroll, home, debt := newChain(desk), newChain(teller), ledger.OwedKey(alice, "USD")
	payroll.records[debt] = codec.Encode(&ledger.Sum{Lo: 5})
	first := only[*slip.Sweep](t, payroll.do(t, Paid, func(d *Draft) Verdict { return d.Sweep([]string{debt}) }))
	last := only[*slip.Sweep](t, payroll.do(t, Read, (*Draft).EndSweep))
	if again := payroll.do(t, Read, (*Draft).EndSweep); len(again) > 0 {
		t.Error("the desk says twice that it has swept")
	}
	for i, sweep := range []*slip.Sweep{last, first} {
		home.book(t, Credited, from(desk, sweep))
		answer := only[*slip.Advice](t, home.book(t, Read, &Note{From: alice, Slip: &slip.Inquiry{Desks: []format.Address{shop, desk}}}))
		if !slices.Equal(answer.Desks, []format.Address{desk}[:i]) || answer.Balances.Of("USD").Lo != uint64(5*i) {
			t.Errorf("with %d of 2 notes in, she has %v, and %v has swept", i+1, answer.Balances, answer.Desks)
		}
	}
}

func TestOnlyAnOutsiderOrItsHeirReturnsItsPayout(t *testing.T) {
	c, foreign, heir := newChain(desk), addressOf(7), addressOf(8)
	c.Policy.Senders, c.balances = []format.Address{foreign}, dollars(5)
	paid := only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: foreign, Asset: "USD", Amount: 5}) }))
	back := func(sender format.Address) *Note {
		note := from(sender, &slip.Return{Treasury: treasuryID, By: desk, Payment: paid.Payment, Why: slip.Why{Reason: slip.Untrusted}})
		note.Stamp.Account = format.Hash{7}
		return note
	}
	c.book(t, Waits, back(heir))
	c.Answers[Need{Question: Heirs, Desk: foreign}] = Answer{Yes: true, Heirs: []format.Address{heir}}
	c.book(t, Read, back(bob))
	c.book(t, Credited, back(heir))
	c.book(t, Read, back(foreign))
}
