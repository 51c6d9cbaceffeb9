package money

import (
	"math/rand/v2"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestANewKeysAdviceOutranksAThiefsInAnyOrder(t *testing.T) {
	advice := func(transition uint64, event slip.Event, number, balance uint64) *Note {
		note := from(teller, &slip.Advice{Event: event, Number: number, Balances: ledger.Balances{{Asset: "USD", Amount: uint128.From64(balance)}}})
		note.Stamp.Number = transition
		return note
	}
	notes := []*Note{
		advice(5, slip.Credited, 1<<63, 500), advice(6, slip.Stated, 1<<63+1, 501), advice(7, slip.Credited, 4, 502), // the thief's
		advice(10, slip.Paid, 3, 50), advice(10, slip.Credited, 4, 57), advice(12, slip.Stated, 2, 9), // the last was held
	}
	for seed := range uint64(500) {
		c, order := newChain(alice), rand.New(rand.NewPCG(seed, 0)).Perm(len(notes))
		for _, i := range order {
			c.book(t, Read, notes[i])
		}
		if view := c.draft().View(treasuryID); view.Stale || !view.Balances.Of("USD").Equals64(57) {
			t.Fatalf("in the order %v the view is %+v, want 57", order, view)
		}
	}
}
