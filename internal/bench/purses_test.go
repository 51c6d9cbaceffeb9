package bench

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAShopperIsDrawnOnlyForMoneyThatIsASecondOldAndUnspent(t *testing.T) {
	p, now := purses{price: 700, random: rand.New(rand.NewPCG(1, 2))}, time.Now()
	rich, poor := new(wallet), new(wallet)
	p.paid(rich, 1500, now)
	p.paid(poor, 699, now)
	expect := func(want *wallet, after time.Duration, hold bool) {
		t.Helper()
		if got := p.draw(now.Add(after), hold); got != want {
			t.Fatalf("drew %p, want %p", got, want)
		}
	}
	expect(nil, time.Second, false)
	expect(rich, 2*time.Second, false)
	expect(rich, 2*time.Second, false)
	expect(nil, 2*time.Second, false)
	p.spent(rich, 700, false)
	p.spent(rich, 0, false) // it was refused
	expect(rich, 2*time.Second, true)
	expect(nil, 2*time.Second, false)
	p.spent(rich, 800, true)
	expect(nil, 2*time.Second, false)
	p.paid(poor, 1, now)
	expect(poor, 2*time.Second, false)
	if rich.purse.cover != 0 || rich.purse.promised.Load() != 0 {
		t.Errorf("%d is left, and %d promised", rich.purse.cover, rich.purse.promised.Load())
	}
}
