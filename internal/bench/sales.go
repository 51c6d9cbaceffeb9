package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/format"
)

// A shop knows a purchase by the order number at the start of its memo, whichever notes have brought it.

const orderBytes = 8

// nextOrder returns a new order number, which also names this load process.
func (r *run) nextOrder() history.Ref {
	return history.Ref(r.orders.Add(1)*format.MaxPartitions + uint64(r.Part))
}

func partOf(order history.Ref) int { return int(order % format.MaxPartitions) }

// withOrder returns a memo of the same size, unless that is too small, which starts with an order number.
func withOrder(memo []byte, order history.Ref) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(order)), memo[min(orderBytes, len(memo)):]...)
}

func orderIn(memo []byte) history.Ref {
	if len(memo) < orderBytes {
		return 0
	}
	return history.Ref(binary.BigEndian.Uint64(memo))
}

// A sale is a purchase that is timed.
type sale struct {
	figures.Purchase
	order history.Ref
	price uint64
}

// timeSale takes a purchase's verdict. Until closeSales, the order stands in for the note that settles a backed one.
func (r *run) timeSale(t *figures.Timing, o *order, v verdict, backed bool) {
	s := sale{figures.Purchase{Due: t.Due, Verdict: v.known, Credited: history.Never, Shop: t.Desk, Backed: backed}, o.number, o.Amount}
	if v.Outcome == client.InDoubt {
		s.Verdict = history.Never
	}
	if backed {
		t.ID = standIn(o.number)
	}
	r.sales.Add(s)
	r.time(t)
}

func standIn(order history.Ref) (id history.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(order))
	return id
}

// A credit is a shop's, of an order or a part of one.
type credit struct {
	Order  history.Ref
	Amount uint64
	At     history.Time // when the shop had the certificate
	Note   history.ID
}

// ownCredits returns those of this process's shops.
func (r *run) ownCredits() (credits []credit) {
	committed, consumed := figures.Committed(r.record), map[history.Step][]history.ID{}
	for t := range r.record.Signed.All() {
		consumed[t.Step] = t.Consumed
	}
	for b := range r.programs.bookings().All() {
		if at, ok := committed[b.Step]; ok && b.Entry == history.Credited {
			credits = append(credits, credit{b.Ref, b.Amount, at, consumed[b.Step][b.Index]})
		}
	}
	return credits
}

// elsewhere is what other processes' shops have told this one.
type elsewhere struct {
	credits []credit
	absent  map[int][]history.Span // by desk
}

// swapSales tells each other process when its purchases were credited here, and when the shops were away.
func (r *run) swapSales(ctx context.Context) (err error) {
	if r.Parts == 1 || r.Mix.WalletPays == 0 {
		return nil
	}
	byPart, absent := make([][]credit, r.Parts), map[int][]history.Span{}
	for _, c := range r.ownCredits() {
		if part := partOf(c.Order); part != r.Part && part < r.Parts {
			byPart[part] = append(byPart[part], c)
		}
	}
	r.elsewhere.credits, err = swap(ctx, r, "done with the sales", byPart)
	if err != nil {
		return fmt.Errorf("swap the sales: %w", err)
	}
	for _, d := range r.desks {
		if d != nil && len(d.absent) > 0 {
			absent[d.number] = d.absent
		}
	}
	parts, err := meet(ctx, r, "done with the absences", absent)
	for _, theirs := range parts {
		for desk, spans := range theirs {
			absent[desk] = spans
		}
	}
	r.elsewhere.absent = absent
	return err
}

// closeSales ends each backed purchase, and settles it, with the credit that completes its price.
func (r *run) closeSales() *history.Table[figures.Purchase] {
	purchases := new(history.Table[figures.Purchase])
	if r.sales.Len() == 0 {
		return purchases
	}
	credits := append(r.ownCredits(), r.elsewhere.credits...)
	slices.SortFunc(credits, func(a, b credit) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.At, b.At), slices.Compare(a.Note[:], b.Note[:]))
	})
	credits = slices.Compact(credits) // of a transition that was signed twice
	last := make(map[history.ID]history.ID, r.sales.Len())
	for s := range r.sales.All() {
		i, _ := slices.BinarySearchFunc(credits, s.order, func(c credit, order history.Ref) int { return cmp.Compare(c.Order, order) })
		for sum := uint64(0); i < len(credits) && credits[i].Order == s.order && sum < s.price; i++ {
			sum += credits[i].Amount
			if sum >= s.price {
				s.Credited, last[standIn(s.order)] = credits[i].At, credits[i].Note
			}
		}
		purchases.Add(s.Purchase)
	}
	for t := range r.timings.All() {
		if note, credited := last[t.ID]; credited {
			t.ID = note
		}
	}
	return purchases
}
