package money

import (
	"math"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

func eurosAt(i int, amount uint64) *slip.Offer {
	return &slip.Offer{Ref: slip.Ref{byte(i), 1}, Until: 1000, Asset: "EUR", Amount: amount, For: "USD", Price: slip.Price{Give: 80_000, Want: 86_400}}
}

func takeOf(wallet format.Address, time int, o *slip.Offer, amount uint64) *Note {
	return &Note{From: wallet, Slip: &slip.Take{Ref: refAt(time), Maker: desk, Offer: o.Ref, Asset: o.For, Amount: amount, For: o.Asset, Least: 1}}
}

func TestAPriceIsWorkedOutIn128Bits(t *testing.T) {
	home, dear, cheap := newChain(teller), eurosAt(1, math.MaxUint64), eurosAt(2, math.MaxUint64)
	dear.Price, cheap.Price = slip.Price{Give: math.MaxUint64 - 1, Want: math.MaxUint64}, slip.Price{Give: math.MaxUint64, Want: 1}
	home.book(t, Credited, from(desk, dear))
	home.book(t, Credited, from(desk, cheap))
	home.book(t, Credited, wages(alice, "USD", math.MaxUint64))
	if told := only[*slip.Advice](t, home.book(t, Refused, takeOf(alice, 1, cheap, 2))); told.Reason != slip.OverOffer {
		t.Errorf("a take of over 64 bits is told %+v", told)
	}
	if told := only[*slip.Advice](t, home.book(t, Paid, takeOf(alice, 2, dear, math.MaxUint64-1))); told.Trade.Amount != math.MaxUint64-2 {
		t.Errorf("the take gets %+v", told.Trade)
	}
}

func TestATakeIsRefusedIfTheWalletCannotHoldAnotherAsset(t *testing.T) {
	home, offer := newChain(teller), eurosAt(1, 1000)
	home.book(t, Credited, from(desk, offer))
	home.book(t, Credited, wages(alice, "USD", 108))
	for i := range slip.MaxAccountAssets - 1 {
		home.book(t, Credited, wages(alice, assetAt(i), 1))
	}
	if outputs := home.book(t, Refused, takeOf(alice, 1, offer, 54)); len(outputs) != 1 || only[*slip.Advice](t, outputs).Reason != slip.ManyAssets {
		t.Errorf("the refusal makes %+v", outputs)
	}
	if leg := only[*slip.Return](t, home.book(t, Paid, takeOf(alice, 2, offer, 108))); leg.Trade.Amount != 100 || !home.balances.Of("EUR").Equals64(1000) {
		t.Errorf("the maker gets %+v, and the teller has %v", leg, home.balances)
	}
}

func TestADesksFullListIsShortAndEndsInOneStep(t *testing.T) {
	maker, home := newChain(desk), newChain(teller)
	maker.book(t, Credited, from(shop, &slip.Transfer{Payment: slip.Payment{Payer: shop, Payee: desk, Asset: "EUR", Amount: 1000}}))
	for i := range slip.MaxDeskOffers {
		home.book(t, Credited, from(desk, only[*slip.Offer](t, maker.do(t, Paid, func(d *Draft) Verdict { return d.Deal(eurosAt(i, 1)) }))))
	}
	maker.do(t, Refused, func(d *Draft) Verdict { return d.Deal(eurosAt(slip.MaxDeskOffers, 1)) })
	list := only[*slip.List](t, maker.do(t, Paid, func(d *Draft) Verdict { return d.Requote(Requote{Offer: eurosAt(0, 1).Ref, Want: 86_480}) }))
	if size := len(codec.Encode(list)); len(list.Quotes) != slip.MaxDeskOffers || size > 8*slip.MaxDeskOffers+8 {
		t.Errorf("a list of %d takes %d bytes", len(list.Quotes), size)
	}
	empty := from(desk, only[*slip.List](t, maker.do(t, Paid, (*Draft).Withdraw)))
	empty.Stamp.Number++
	home.Full = func(format.Address) bool { return true }
	home.book(t, Read, empty)
	if len(home.records) != slip.MaxDeskOffers+1 || !home.balances.Of("EUR").IsZero() {
		t.Errorf("beside the list and the releases that it holds, the teller has %d records and %v", len(home.records)-slip.MaxDeskOffers-1, home.balances)
	}
}

func TestAListNeverSharesATransitionWithAnEarlierOffer(t *testing.T) {
	maker := newChain(desk)
	maker.book(t, Credited, from(shop, &slip.Transfer{Payment: slip.Payment{Payer: shop, Payee: desk, Asset: "EUR", Amount: 1000}}))
	maker.do(t, NoRoom, func(d *Draft) Verdict {
		d.Deal(eurosAt(1, 5))
		return d.Requote(Requote{Offer: eurosAt(1, 5).Ref, Cancel: true})
	})
}

func TestAnOutsiderCannotPassAReturnOffAsATrade(t *testing.T) {
	payer := newChain(desk)
	payer.book(t, Credited, from(shop, &slip.Transfer{Payment: slip.Payment{Payer: shop, Payee: desk, Asset: "EUR", Amount: 9}}))
	payout := only[*slip.Transfer](t, payer.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: bank, Asset: "EUR", Amount: 9}) }))
	back := &slip.Return{Treasury: treasuryID, By: desk, Payment: payout.Payment, Why: slip.Why{Reason: slip.Filled}, Trade: &slip.Trade{Asset: "USD", Amount: 1}}
	payer.book(t, Read, &Note{Stamp: &format.Stamp{Partition: bank, Number: 1}, From: bank, Slip: back})
}

// BenchmarkTakes is BenchmarkOrders for takes of the last offer in a full list.
func BenchmarkTakes(b *testing.B) {
	home, list := newChain(teller), new(slip.List)
	var offer *slip.Offer
	for i := range slip.MaxDeskOffers {
		offer = eurosAt(i, 1<<60)
		list.Quotes = append(list.Quotes, slip.Quote{Offer: offer.Ref.Handle(), Want: offer.Want, Until: offer.Until})
		home.book(b, Credited, from(desk, offer))
	}
	latest := from(desk, list)
	latest.Stamp.Number++
	home.book(b, Read, latest)
	home.book(b, Credited, wages(alice, "USD", 1<<60))
	d := home.draft()
	for i := 1; b.Loop(); i++ {
		if i%256 == 0 {
			d = home.draft()
		}
		if verdict := d.Book(takeOf(alice, i, offer, 108)); verdict.Outcome != Paid {
			b.Fatal(verdict)
		}
	}
}

func TestANewKeysListsWaitForRoomAndSpareItsOwnOffers(t *testing.T) {
	maker, own, disown := newChain(desk), eurosAt(2, 5), func(d *Draft) Verdict { d.Disown(); return d.SendOwedLists() }
	maker.book(t, Credited, from(shop, &slip.Transfer{Payment: slip.Payment{Payer: shop, Payee: desk, Asset: "EUR", Amount: 1000}}))
	maker.do(t, Paid, func(d *Draft) Verdict { return d.Deal(eurosAt(1, 5)) })
	maker.SignerKey[0], maker.LowDisks = 1, true
	maker.do(t, Read, disown)
	maker.do(t, Paid, func(d *Draft) Verdict { return d.Deal(own) })
	maker.LowDisks = false
	if list := only[*slip.List](t, maker.do(t, Paid, disown)); len(list.Quotes) != 1 || list.Quotes[0].Offer != own.Ref.Handle() {
		t.Errorf("the list is %+v", list)
	}
	maker.do(t, Read, disown)
}

func TestAWalletsOfferThatHasWaitedOverAMinuteIsRefused(t *testing.T) {
	home := newChain(teller)
	home.book(t, Credited, wages(alice, "EUR", 100))
	home.Now = 10 * slip.DealLife
	sentAt := func(at slip.Time) *Note {
		offer := eurosAt(0, 10)
		offer.Ref, offer.Until = refAt(int(at)), home.Now+slip.DealLife
		return &Note{ID: format.NewNote(teller, time.UnixMilli(int64(at)), nil).ID, From: alice, Slip: offer}
	}
	home.book(t, Paid, sentAt(home.Now-slip.DealLife))
	late := sentAt(home.Now - slip.DealLife - 1)
	if told := only[*slip.Advice](t, home.book(t, Refused, late)); told.Reason != slip.Expired {
		t.Errorf("the wallet is told %+v", told)
	}
}
