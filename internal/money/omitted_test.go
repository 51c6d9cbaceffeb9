package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestOneStatementMakesUpForOmittedAdvices(t *testing.T) {
	home, wallet := newChain(teller), newChain(alice)
	deliver := func(outputs []Output) { wallet.book(t, Read, from(teller, only[*slip.Advice](t, outputs))) }
	deliver(home.book(t, Credited, wages(alice, "USD", 100)))
	deliver(home.book(t, Read, &Note{From: alice, Slip: &slip.Inquiry{}}))

	home.Full = func(a format.Address) bool { return a == alice || a == bob }
	home.book(t, Credited, wages(alice, "USD", 50))
	home.book(t, Paid, purchase(alice, 1, shop, "USD", 30))
	home.book(t, Read, &Note{From: bob, Slip: &slip.Inquiry{}})
	if home.records[heldKey(bob, format.NoteID{})] != nil {
		t.Error("a statement is held for a stranger")
	}
	home.book(t, SentBack, fromLone(bob, &slip.Transfer{Payment: slip.Payment{Payer: bob, Payee: teller, Asset: "USD", Amount: 1}}))

	deliver(home.do(t, SentBack, func(d *Draft) Verdict { return d.Release(heldKey(alice, format.NoteID{})) }))
	if view := wallet.draft().View(treasuryID); view.Number != 4 || !view.Open || view.Stale || !view.Balances.Of("USD").Equals64(120) {
		t.Errorf("the view is %+v", view)
	}
	if count := home.sum(CourtesyTable).Lo; count != 1 {
		t.Errorf("the teller counts %d answers to strangers, and holds 1", count)
	}
}
