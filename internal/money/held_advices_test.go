package money

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// fullWallet has paid 30 and 20 of its 100 to the shop, and its mailbox is full while *full says so.
func fullWallet(t *testing.T) (home *chain, full *bool) {
	home, full = newChain(teller), new(true)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.book(t, Paid, purchase(alice, 1, shop, "USD", 30))
	home.book(t, Paid, purchase(alice, 2, shop, "USD", 20))
	home.Full = func(a format.Address) bool { return *full && a == alice }
	return home, full
}

func TestNothingIsPaidToOrByAFullMailbox(t *testing.T) {
	home, _ := fullWallet(t)
	if back := only[*slip.Return](t, home.book(t, SentBack, wages(alice, "USD", 50))); back.Reason != slip.PayeeFull {
		t.Errorf("the payer is told %+v", back)
	}
	for _, note := range []*Note{purchase(alice, 3, shop, "USD", 10), {From: alice, Slip: &slip.Inquiry{}}} {
		if outputs := home.book(t, Read, note); len(outputs) > 0 {
			t.Errorf("%T makes %+v", note.Slip, outputs)
		}
	}
	if number := home.draft().account(slip.WalletOf(alice)).Number; number != 3 {
		t.Errorf("the account has had %d changes", number)
	}
}

func TestEachHeldAdviceLeavesAndPutsNoViewBack(t *testing.T) {
	home, full := fullWallet(t)
	for _, amount := range []uint64{30, 20} {
		paid := slip.Payment{Payer: alice, Payee: shop, Asset: "USD", Amount: amount}
		back := &slip.Return{Treasury: treasuryID, By: teller, Payment: paid, Why: slip.Why{Reason: slip.TurnedDown}}
		home.book(t, Credited, from(shop, back))
	}
	// An earlier release held one statement in place of such advices.
	statement := &slip.Advice{Event: slip.Stated, Number: 3, Open: true}
	home.records[heldKey(alice, format.NoteID{})] = codec.Encode(&Held{alice, statement})
	*full = false
	home.book(t, Paid, purchase(alice, 3, shop, "USD", 1))

	var entries []uint64
	for _, key := range slices.Sorted(maps.Keys(home.records)) {
		if !strings.HasPrefix(key, HeldTable) {
			continue
		}
		advice := only[*slip.Advice](t, home.do(t, SentBack, func(d *Draft) Verdict { return d.Release(key) }))
		if advice.Number != 6 || !advice.Balances.Of("USD").Equals64(99) {
			t.Errorf("the wallet is told %+v", advice)
		}
		entries = append(entries, advice.Entry)
	}
	if !slices.Equal(entries, []uint64{0, 4, 5}) {
		t.Errorf("it is told of the entries %v", entries)
	}
}
