package money

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

func flowBytesOf(d *Draft) (bytes int) {
	for key, value := range d.Edits {
		if strings.HasPrefix(key, FlowTable) {
			bytes += len(key) + len(value) + 2
		}
	}
	return bytes
}

// Each deposit has its own sender, an asset of the longest name, and the longest amount.
func TestTheMostVariedFlowsFitTheirTransitionsAndAllCount(t *testing.T) {
	c, deposits := newChain(desk), 0
	c.Policy.Anyone = true
	for number := uint64(1); number <= 12; number++ {
		d := c.draft()
		for range []int{format.MaxConsumed, 3000, 1}[number%3] {
			plain := &seal.Content{Asset: fmt.Sprintf("%032d", deposits%9000), Amount: math.MaxUint64}
			if d.Book(&Note{From: format.Address{1, byte(deposits), byte(deposits >> 8)}, Plain: plain}).Outcome == Credited {
				deposits++
			}
		}
		d.RecordFlows(number, 2)
		if d.Change > format.MaxChange {
			t.Fatalf("transition %d has %d bytes", number, d.Change)
		}
		c.commit(t, d)
	}
	counted, senders := 0, map[format.Address]bool{}
	for key, value := range c.records {
		for _, f := range FlowsIn(treasury, key, value) {
			counted, senders[f.Party] = counted+int(f.Count), true
		}
	}
	if counted != deposits || len(senders) != maxStrangers+1 {
		t.Errorf("the records have %d of %d deposits, from %d senders", counted, deposits, len(senders))
	}
}

// BenchmarkFlows reports what a purchase at one of 60 shops adds, at a teller and at the shop, with so many in each transition.
func BenchmarkFlows(b *testing.B) {
	large := *treasury
	for i := range 58 {
		large.Partitions = append(slices.Clone(large.Partitions), addressOf(byte(100+i)))
	}
	shops := large.Desks()
	for _, role := range []string{"teller", "shop"} {
		for _, each := range []int{1, 50, 150} {
			b.Run(fmt.Sprint(role, "/", each), func(b *testing.B) {
				c, number := newChain(teller), uint64(1e6)
				c.book(b, Credited, wages(alice, "USD", 1<<60))
				if role == "shop" {
					c = newChain(shop)
				}
				c.Account = &large
				for _, shop := range shops {
					c.Answers[Need{Question: Joined, Desk: shop}] = Answer{Yes: true}
				}
				d, bytes, recording := c.draft(), 0, time.Duration(0)
				for i := 1; b.Loop(); i++ {
					price := 1 + rand.Uint64N(9999)
					note := purchase(alice, i, shops[rand.N(len(shops))], "USD", price)
					if role == "shop" {
						note = from(teller, &slip.Transfer{Payment: slip.Payment{Payer: alice, Payee: shop, Asset: "USD", Amount: price}})
						note.Stamp.Number = uint64(1e6 + i)
					}
					d.Book(note)
					if i%each == 0 {
						began := time.Now()
						d.RecordFlows(number, FoldEvery)
						number, recording = number+1, recording+time.Since(began)
						bytes += flowBytesOf(d)
						c.commit(b, d)
						d = c.draft()
					}
				}
				b.ReportMetric(float64(bytes)/float64(b.N), "flow-bytes/op")
				b.ReportMetric(float64(recording)/float64(b.N), "recording-ns/op")
			})
		}
	}
}
