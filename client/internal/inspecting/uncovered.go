package inspecting

import (
	"context"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// Orders that wait for money take room in the intake and in the mailbox, and their money needs room in both.
// So only so much of them may wait, and only for the client's timeout. The others are judged by what is booked.
const (
	waitingWeight = booking.IntakeWeight / 8
	walletsWeight = waitingWeight / 8

	inspectAgainAfter = 250 * time.Millisecond
)

// AwaitMoney hands each order that waits for money.MoneyIn to judge, once its money is in or it may wait no longer.
func (in *Inspector) AwaitMoney(ctx context.Context, orders *booking.Aside, judge func(*booking.Aside)) {
	waiting, others, leave := in.room.enter(orders)
	if len(others.Opened) > 0 {
		judge(others)
	}
	if len(waiting.Opened) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, in.Client.Pool.Timeout)
	defer cancel()
	for in.Await(ctx, money.MoneyIn, waiting.Opened) != nil {
		if !pause.For(ctx, inspectAgainAfter) {
			break
		}
	}
	leave()
	judge(waiting)
}

// A waitingRoom has the weight of the orders that wait for money.
type waitingRoom struct {
	mu       sync.Mutex
	all      int
	ofWallet map[slip.Wallet]int
}

// enter parts the orders that find room from the others. The last to find room may be of any size.
func (r *waitingRoom) enter(orders *booking.Aside) (waiting, others *booking.Aside, leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ofWallet == nil {
		r.ofWallet = map[slip.Wallet]int{}
	}
	waiting, others = new(booking.Aside), new(booking.Aside)
	taken := map[slip.Wallet]int{}
	for i, need := range orders.Needs {
		order := api.BookingOf(&orders.Opened[i])
		wallet, weight := money.Orderer(order.Opened), booking.NoteWeight+order.Held
		if r.all >= waitingWeight || r.ofWallet[wallet] >= walletsWeight {
			others.Add(&orders.Arrivals, i, need)
			continue
		}
		waiting.Add(&orders.Arrivals, i, need)
		r.all += weight
		r.ofWallet[wallet] += weight
		taken[wallet] += weight
	}
	return waiting, others, func() { r.leave(taken) }
}

func (r *waitingRoom) leave(taken map[slip.Wallet]int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for wallet, weight := range taken {
		r.all -= weight
		r.ofWallet[wallet] -= weight
		if r.ofWallet[wallet] == 0 {
			delete(r.ofWallet, wallet)
		}
	}
}
