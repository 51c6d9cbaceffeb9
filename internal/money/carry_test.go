package money

import (
	"math"
	"slices"
	"strings"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// The first release credited the wallet 100. It consumes another 20 with this one, and 9 of a later release's.
func TestACarryOverTakesExactlyWhatWasCredited(t *testing.T) {
	for place := range 3 {
		wallet := newChain(alice)
		wallet.Policy.Senders, wallet.balances = []format.Address{bob}, ledger.Balances{{Asset: "USD", Amount: uint128.From64(100)}}
		for _, amount := range []uint64{20, 9} {
			earlier := from(desk, nil)
			earlier.ID[31], earlier.Plain = byte(amount), &seal.Content{Asset: "USD", Amount: amount}
			wallet.book(t, Read, earlier)
		}
		paid := only[*slip.Transfer](t, wallet.do(t, Paid, func(d *Draft) Verdict { return d.Pay(Payment{To: shop, Asset: "USD", Amount: 30}) }))
		carried := Carried{Amount: 120, Notes: NoteMark(format.NoteID{31: 100}) + " " + NoteMark(format.NoteID{31: 20})}
		message := from(desk, &slip.Transfer{Payment: slip.Payment{Payer: desk, Payee: alice, Asset: "USD"}, Memo: carried.Memo()})
		back, gift := from(shop, &slip.Return{By: alice, Payment: paid.Payment}), &Note{From: bob, Plain: &seal.Content{Asset: "USD", Amount: 5}}
		d := wallet.draft()
		for _, note := range slices.Insert([]*Note{gift, back}, place, message) {
			d.Book(note)
		}
		if got := d.Balances.Of("USD"); !got.Equals64(5) {
			t.Errorf("with the message in place %d the own balance is %v, want 5", place, got)
		}
	}
}

// The wallet has 50 of its own, and consumes all of a desk's first-release payments with the sixth release and with this one.
func TestACarryOverKnowsEveryPaymentThatWasNeverCredited(t *testing.T) {
	wallet := newChain(alice)
	wallet.balances = ledger.Balances{{Asset: "USD", Amount: uint128.From64(50)}}
	marks := []string{NoteMark(format.NoteID{24: 1})}
	wallet.records[UncreditedKey] = codec.Encode(&uncrediteds{{marks[0], 1}})
	for i := range MaxNoteMarks - 1 {
		earlier := from(desk, nil)
		earlier.ID[30], earlier.ID[31], earlier.Plain = byte(i>>8), byte(i), &seal.Content{Asset: "USD", Amount: 1}
		wallet.book(t, Read, earlier)
		marks = append(marks, NoteMark(earlier.ID))
	}
	memo := Carried{Amount: math.MaxUint64, Uncollected: math.MaxUint64 - MaxNoteMarks, Notes: strings.Join(marks, " ")}.Memo()
	wallet.book(t, Read, from(desk, &slip.Transfer{Payment: slip.Payment{Payer: desk, Payee: alice, Asset: "USD"}, Memo: memo}))
	if got := wallet.balances.Of("USD"); !got.Equals64(50) || len(memo) > slip.MaxMemo {
		t.Errorf("a message of %d bytes leaves an own balance of %v, want 50", len(memo), got)
	}
}
