package money

import (
	"maps"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

// returnOf returns the note by which a member or a lone key sends a transfer back.
func returnOf(t *slip.Transfer, by, sender format.Address) *Note {
	note := from(sender, &slip.Return{Treasury: treasuryID, By: by, Payment: t.Payment, Why: slip.Why{Reason: slip.TurnedDown}})
	if treasury.Index(sender) < 0 {
		note.Stamp.Account = format.Hash{}
	}
	return note
}

func (c *chain) removeBank(key format.Address) {
	p := c.Account.Propose()
	p.Roster.RemoveBank(key)
	c.Account = c.Account.With(p.Roster, format.Stretch{})
}

func TestARemovedBanksReturnWaitsForAPerson(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(alice, "USD", 300))
	cashOut := only[*slip.Transfer](t, c.book(t, Paid, purchase(alice, 1, bank, "USD", 300)))
	c.removeBank(bank)
	told := c.book(t, Suspended, returnOf(cashOut, teller, bank))
	if len(told) != 2 || told[0].Slip.(*slip.Advice).Event != slip.Returned || len(told[1].Slip.(*slip.Advice).Balances) > 0 {
		t.Errorf("the wallet is told %+v", told)
	}
	c.book(t, Refused, purchase(alice, 2, shop, "USD", 1))

	key := SuspenseKey(slip.WalletOf(alice), "USD")
	c.do(t, Suspended, func(d *Draft) Verdict { return d.suspend(slip.WalletOf(alice), "USD", amount{Lo: 7}, slip.ManyAssets) })
	c.do(t, Refused, func(d *Draft) Verdict { return d.Settle(key, Settlement{WrittenOff: 301}) })
	c.do(t, Paid, func(d *Draft) Verdict { return d.Settle(key, Settlement{To: alice, Amount: 107}) })
	d := c.draft()
	d.Settle(key, Settlement{WrittenOff: 200})
	if want := (Flow{Channel{PaidOut, bank, "USD"}, 0, 1, amount{Lo: 200}}); !slices.Equal(d.flows, []Flow{want}) {
		t.Errorf("the flows are %+v, want %+v", d.flows, want)
	}
	c.commit(t, d)
	if c.records[key] != nil || c.records[DisputedKey(key)] != nil {
		t.Error("a record is left")
	}
	c.book(t, Read, returnOf(cashOut, teller, bank))
}

func TestTheReturnOfASenderThatIsListedNoMoreWaitsForAPerson(t *testing.T) {
	c := newChain(desk)
	c.Policy.Senders, c.balances = []format.Address{bob}, holdingEach(1)
	payout := only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: bob, Asset: assetAt(0), Amount: 1}) }))
	c.Policy.Senders = nil
	c.book(t, Suspended, returnOf(payout, desk, bob))
}

// paymentOfRequest returns alice's payment of 80 for a request that a signer of the shop has made.
func paymentOfRequest(signer seal.OutputKey) *Note {
	terms := till.Terms{Asset: "USD", Amount: 80, Reference: "order"}
	note := from(teller, &slip.Transfer{Payment: slip.Payment{Payer: alice, Payee: shop, Ref: till.NewRef(signer, terms, 1, time.Hour), Asset: "USD", Amount: 80}})
	note.Enclosed = []byte(terms.Reference)
	return note
}

func TestAShopSendsBackWhatAnyEarlierKeyAskedFor(t *testing.T) {
	c := newChain(shop)
	c.Recovered, c.SignerKey = true, seal.OutputKey{2}
	c.book(t, SentBack, paymentOfRequest(c.OutputKey))
	c.book(t, SentBack, paymentOfRequest(seal.OutputKey{1}))
	c.book(t, Credited, paymentOfRequest(c.SignerKey))
	plain := paymentOfRequest(c.SignerKey)
	plain.Slip.(*slip.Transfer).Ref = refAt(1)
	c.book(t, Credited, plain)
}

func TestARefundThatComesBackCanBeMadeAgain(t *testing.T) {
	c := newChain(shop)
	c.book(t, Credited, paymentOfRequest(c.SignerKey))
	refund := func(ref int, want Outcome) []Output {
		return c.do(t, want, func(d *Draft) Verdict {
			return d.Pay(Payment{To: alice, Ref: refAt(ref), Asset: "USD", Amount: 80, Refunds: "order"})
		})
	}
	for i := range MaxRefunds {
		made := only[*slip.Transfer](t, refund(i, Paid))
		c.book(t, Credited, returnOf(made, shop, teller))
		if sale, _ := c.draft().Sale("order"); sale.Refunded != 0 || sale.Refunds != 0 {
			t.Fatalf("the sale is %+v, want no refund", sale)
		}
	}
	refund(MaxRefunds, Refused)
}

func TestAnHeirSuspendsWhatItsLeaverHadPaidOutOfSuspense(t *testing.T) {
	leaver, heir, key := newChain(desk), newChain(shop), SuspenseKey(slip.WalletOf(bank), "USD")
	leaver.do(t, Suspended, func(d *Draft) Verdict { return d.suspend(slip.WalletOf(bank), "USD", amount{Lo: 400}, slip.None) })
	paid := only[*slip.Transfer](t, leaver.do(t, Paid, func(d *Draft) Verdict { return d.Settle(key, Settlement{To: alice, Ref: refAt(1), Amount: 400}) }))
	copies := only[*slip.Estate](t, leaver.do(t, Paid, func(d *Draft) Verdict { return d.Bequeath(shop, []string{settledKey(paid.Ref)}, 0) }))

	heir.book(t, Waits, returnOf(paid, desk, teller))
	heir.book(t, Credited, from(desk, copies))
	heir.Answers[Need{Question: EstateIn, Desk: desk}] = Answer{}
	heir.book(t, Suspended, returnOf(paid, desk, teller))
	if got := heir.sum(key); got != (ledger.Sum{Lo: 400}) {
		t.Errorf("the bank has %v in suspense", got)
	}
}

func TestAnHeirSuspendsALeaversPaymentUnlessItsEstateListedThoseOutOfSuspense(t *testing.T) {
	for listed, want := range map[bool]Outcome{true: Credited, false: Suspended} {
		leaver, heir := newChain(desk), newChain(shop)
		leaver.balances = ledger.Balances{{Asset: "USD", Amount: amount{Lo: 400}}}
		paid := only[*slip.Transfer](t, leaver.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: alice, Asset: "USD", Amount: 400}) }))
		estate := only[*slip.Estate](t, leaver.do(t, Paid, func(d *Draft) Verdict { return d.HandOver(shop, nil) }))
		if !listed { // as the fifth release sent it
			estate.Records = nil
		}
		heir.book(t, Credited, from(desk, estate))
		heir.Answers[Need{Question: EstateIn, Desk: desk}] = Answer{}
		heir.book(t, want, returnOf(paid, desk, teller))
		if kept := heir.sum(SuspenseKey(slip.WalletOf(desk), "USD")); (kept == ledger.Sum{}) != listed || heir.balances.Of("USD").IsZero() == listed {
			t.Errorf("the heir has %v, and %v in suspense", heir.balances, kept)
		}
	}
}

func TestASaleGivesAnEarlierReleasesRefundsAsAnUpperBound(t *testing.T) {
	c := newChain(shop)
	c.book(t, Credited, paymentOfRequest(c.SignerKey))
	refund := func(ref int, amount uint64) *slip.Transfer {
		return only[*slip.Transfer](t, c.do(t, Paid, func(d *Draft) Verdict {
			return d.Pay(Payment{To: alice, Ref: refAt(ref), Asset: "USD", Amount: amount, Refunds: "order"})
		}))
	}
	expect := func(refunded uint64, atMost bool) {
		t.Helper()
		if sale, _ := c.draft().Sale("order"); sale.Refunded != refunded || sale.AtMost != atMost {
			t.Errorf("the sale is %+v", sale)
		}
	}
	old := refund(1, 50)
	expect(50, false)
	record, _ := refundKeys(old.Ref)
	delete(c.records, record) // as the fifth release left it
	c.records[nameOf("order").key(1)] = codec.Encode(&ledger.Sum{Lo: 50})
	c.book(t, Credited, returnOf(old, shop, teller))
	expect(50, true)
	later := refund(2, 10)
	expect(60, true)
	c.book(t, Credited, returnOf(later, shop, teller))
	expect(50, true)
}

func TestAnHeirCreditsWhatItsLeaverHadInAnAccount(t *testing.T) {
	heir := newChain(shop)
	heir.Answers[Need{Question: EstateIn, Desk: desk}] = Answer{}
	heir.book(t, Credited, returnOf(&slip.Transfer{Payment: slip.Payment{Payer: desk, Payee: teller, Asset: "USD", Amount: 5}}, desk, teller))
}

func TestEachReturnThatOneNoteCausesIsHeld(t *testing.T) {
	c := newChain(teller)
	c.Full = func(format.Address) bool { return true }
	c.do(t, SentBack, func(d *Draft) (verdict Verdict) {
		for i := range 3 {
			back := slip.Payment{Payer: desk, Payee: alice, Ref: refAt(i), Asset: "USD", Amount: 50}
			verdict = d.giveBack(from(desk, nil), desk, slip.Why{}, &slip.Return{Treasury: treasuryID, By: desk, Payment: back, Why: slip.Why{Reason: slip.Recalled}})
		}
		return verdict
	})
	released := map[slip.Ref]bool{}
	held := func() []string {
		return slices.DeleteFunc(slices.Collect(maps.Keys(c.records)), func(key string) bool { return key[:1] != HeldTable })
	}
	for _, key := range held() {
		released[only[*slip.Return](t, c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(key) })).Ref] = true
	}
	if len(released) != 3 || len(held()) > 0 {
		t.Errorf("%d returns have left, and %d stay", len(released), len(held()))
	}
}

func TestAWalletWithAFullMailboxStillHearsThatItsEarlierPaymentCameBack(t *testing.T) {
	c := newChain(desk)
	c.Full = func(format.Address) bool { return true }
	c.book(t, Credited, returnOf(&slip.Transfer{Payment: slip.Payment{Payer: alice, Payee: shop, Ref: refAt(1), Asset: "USD", Amount: 5}}, desk, shop))
	key := heldKey(alice, format.NoteID{5: 1})
	if told := only[*slip.Declined](t, c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(key) })); told.Amount != 5 {
		t.Errorf("it is told %+v", told)
	}
}
