package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// spendableAfter is how long after its acknowledgment a payout may be drawn on.
const spendableAfter = time.Second

// A purse is what the workload may have a shopper spend. The lock of purses guards it.
type purse struct {
	cover    int64         // its spendable payouts, less its purchases
	promised atomic.Uint64 // the prices of its open purchases
	held     bool          // it is kept out of the draw
	place    int           // among the able, from 1; 0 if it is not
}

// purses knows which of this process's backed shoppers can afford a purchase.
type purses struct {
	price uint64

	mu       sync.Mutex
	random   *rand.Rand
	able     []*wallet
	ripening []payout // oldest first
}

type payout struct {
	to     *wallet
	amount uint64
	ripe   time.Time
}

// change adds to a shopper's cover, and keeps the list of the able true.
func (p *purses) change(w *wallet, by int64) {
	w.purse.cover += by
	switch able := w.purse.cover >= int64(p.price) && !w.purse.held; {
	case able && w.purse.place == 0:
		p.able = append(p.able, w)
		w.purse.place = len(p.able)
	case !able && w.purse.place > 0:
		last := p.able[len(p.able)-1]
		p.able[w.purse.place-1], last.purse.place = last, w.purse.place
		p.able, w.purse.place = p.able[:len(p.able)-1], 0
	}
}

// paid takes a payout that was acknowledged at this time, which is no earlier than the last one's.
func (p *purses) paid(w *wallet, amount uint64, acked time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ripening = append(p.ripening, payout{w, amount, acked.Add(spendableAfter)})
}

// draw returns a shopper who can afford a purchase, or nil, and sets the price aside. With hold, it
// sets nothing aside, and instead leaves that shopper out of further draws. Either lasts until spent.
func (p *purses) draw(now time.Time, hold bool) *wallet {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; len(p.ripening) > 0 && p.ripening[0].ripe.Before(now); p.ripening = p.ripening[1:] {
		p.change(p.ripening[0].to, int64(p.ripening[0].amount))
	}
	if len(p.able) == 0 {
		return nil
	}
	w := p.able[p.random.IntN(len(p.able))]
	if hold {
		w.purse.held = true
		p.change(w, 0)
	} else {
		w.purse.promised.Add(p.price)
		p.change(w, -int64(p.price))
	}
	return w
}

// spent ends a draw, with the amount that has left the shopper or may have.
func (p *purses) spent(w *wallet, amount uint64, hold bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if hold {
		w.purse.held = false
	} else {
		w.purse.promised.Add(-p.price)
		w.purse.cover += int64(p.price)
	}
	p.change(w, -int64(amount))
}
