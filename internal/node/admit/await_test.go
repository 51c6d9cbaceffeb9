package admit

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

// A wallet whose wait is refused may miss its answer, and then needs reads that an overloaded node hardly serves.
func TestTheWaitForAVerdictIsAdmittedWhateverHoldsUpOrders(t *testing.T) {
	for _, load := range []Load{{}, {Full: true}, {Backlog: 500 * ms}, {Collecting: true}} {
		var q Queue[int]
		for conn := range uint64(1000) {
			q.Push(0, Job[int]{Price: PriceOf(&wire.Send{}), Conn: conn})
		}
		q.Push(0, Job[int]{Price: PriceOf(&wire.Await{}), Conn: 999, Value: 1})
		first, _ := q.Take(0, load)
		second, _ := q.Take(0, load)
		if first.Value+second.Value != 1 {
			t.Errorf("under %+v it waits behind the orders", load)
		}
	}
	wait, order := policies[PriceOf(&wire.Await{}).Class], policies[Send]
	if wait.elastic || wait.patience < order.patience || wait.weight < order.weight {
		t.Errorf("it is treated as %+v, and its order as %+v", wait, order)
	}
	if units := PriceOf(&wire.Await{}).Units; units != 0 {
		t.Errorf("it takes %d of a window", units)
	}
}
