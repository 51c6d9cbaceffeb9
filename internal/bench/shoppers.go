package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/pause"
)

const (
	plenty      = 1 << 40 // more than a shopper can spend in any run
	wagesAtOnce = 8192
)

// shoppers are the wallets of this process that make purchases.
type shoppers struct {
	backed, unbacked []*wallet
	purses           purses // only if money is finite
	crew             crew   // makes their purchases
}

func (r *run) hasShoppers() bool { return r.Mix.Spending() > 0 || r.Money != nil }

// wages returns how many desks pay a backed shopper before the clock starts, and how much each pays.
func (r *run) wages() (desks int, amount uint64) {
	if r.Money == nil {
		return 1, plenty
	}
	return r.Money.Desks, r.Money.Payout
}

// backedKey is the key of a backed shopper, from 0. Where money is finite, payouts must reach it.
func (r *run) backedKey(number int) client.Key {
	if r.Money != nil {
		return r.walletKey(number)
	}
	return r.key("shopper", r.Unbacked()+number)
}

// openShoppers returns once each shopper has collected its money.
func (r *run) openShoppers(ctx context.Context) error {
	if !r.hasShoppers() {
		return nil
	}
	s, stays := &r.shoppers, r.Visits == nil && r.Mix.Spending() > 0
	for i := range r.ownBelow(r.Unbacked()) {
		s.unbacked = append(s.unbacked, &wallet{run: r, key: r.key("shopper", r.own(i)), line: i, stays: stays, forged: true})
	}
	for i := range r.ownBelow(r.Shoppers - r.Unbacked()) {
		s.backed = append(s.backed, &wallet{run: r, key: r.backedKey(r.own(i)), line: i, stays: stays})
		if r.Money != nil {
			r.wallets.Store(r.own(i), s.backed[i])
		}
	}
	desks, amount := r.wages()
	total := uint64(desks) * amount
	if r.Money != nil {
		s.purses.price, s.purses.random = r.Money.Price, r.Rand(purseStream+uint64(r.Part)<<32)
		for _, w := range s.backed {
			s.purses.change(w, int64(total))
		}
	}
	r.options.Log("Paying %d shoppers their wages", len(s.backed))
	if err := errors.Join(r.payWages(ctx, false), r.forgeAll(ctx)); err != nil {
		return err
	}
	if err := r.eachWallet(ctx, "shoppers have their wages", len(s.backed), func(ctx context.Context, i int) error {
		return s.backed[i].collectUpTo(ctx, total-r.change(r.own(i)), true)
	}); err != nil {
		return err
	}
	if _, err := meet(ctx, r, "done with the clearing", true); err != nil {
		return err
	}
	if err := r.payWages(ctx, true); err != nil {
		return err
	}
	return r.eachWallet(ctx, "shoppers have their change", len(s.backed), func(ctx context.Context, i int) error {
		return s.backed[i].collectUpTo(ctx, total, false)
	})
}

// change is how much of a shopper's first wage comes after it has cleared its mailbox, a unit at a time.
// That leaves the mailboxes evenly full, so a short run clears them as often as a long one.
func (r *run) change(shopper int) uint64 {
	desks, amount := r.wages()
	if desks == 0 {
		return 0
	}
	return min(uint64(shopper/r.Parts%client.ClearAt), amount-1)
}

// payWages has this process's desks pay every shopper who drew them, whichever process runs that shopper.
// It pays either the change or all the rest, and returns once every process has.
func (r *run) payWages(ctx context.Context, change bool) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	desks, amount := r.wages()
	source, room := r.Source(shopperStream), semaphore.NewWeighted(wagesAtOnce)
	pay := func(employer, shopper int, amount uint64) {
		host := r.desks[employer].paying.Load()
		if host == nil {
			fail(fmt.Errorf("desk %d is not there to pay wages", employer))
		} else if room.Acquire(ctx, 1) == nil {
			host.writer.PayAsync("", client.Payment{To: r.backedKey(shopper).Address(), Asset: asset, Amount: amount}, func(result client.Result) {
				if result.Err != nil {
					fail(fmt.Errorf("pay shopper %d its wages: %w", shopper, result.Err))
				}
				room.Release(1)
			})
		}
	}
	for shopper := 0; shopper < r.Shoppers-r.Unbacked() && ctx.Err() == nil; shopper++ {
		for i, employer := range source.Employers(desks) {
			var later uint64
			if i == 0 {
				later = r.change(shopper)
			}
			switch {
			case !r.owns(employer):
			case change:
				for range later {
					pay(employer, shopper, 1)
				}
			default:
				pay(employer, shopper, amount-later)
			}
		}
	}
	if room.Acquire(ctx, wagesAtOnce) != nil {
		return context.Cause(ctx)
	}
	_, err := meet(ctx, r, fmt.Sprint("done with the wages, and their change: ", change), true)
	return err
}

func (r *run) forgeAll(ctx context.Context) error {
	return each(ctx, len(r.shoppers.unbacked), func(ctx context.Context, i int) error {
		return r.programs.forge(ctx, r.shoppers.unbacked[i])
	})
}

// collectUpTo collects until the wallet's account holds a sum.
func (w *wallet) collectUpTo(ctx context.Context, total uint64, thenClear bool) (err error) {
	if w.balance.Load() >= total {
		return nil
	}
	s := w.join()
	defer w.leave()
	for wait := time.Duration(0); w.balance.Load() < total; wait = collectAfter {
		// The tellers may have a long queue of wages yet.
		if idle := history.Now().Sub(history.Time(w.run.lastConsumed.Load())); wait > 0 && idle > patience || !pause.For(ctx, wait) {
			return errors.Join(fmt.Errorf("the wages of %v did not arrive", w.key.Address()), err)
		}
		err = s.collect(ctx)
	}
	w.run.lastConsumed.Store(uint64(history.Now())) // a process that runs no teller sees no other progress
	if thenClear {
		return insist(ctx, s.clear)
	}
	return nil
}

// shopperFor returns who makes a planned purchase, or nil if nobody can.
func (r *run) shopperFor(q *workload.Request) *wallet {
	among, place := r.shoppers.backed, q.From-r.Unbacked()
	if place < 0 {
		among, place = r.shoppers.unbacked, q.From
	} else if r.Money != nil {
		return r.shoppers.purses.draw(time.Now(), q.Rival != nil)
	}
	if len(among) == 0 {
		return nil
	}
	return among[place/r.Parts%len(among)]
}

// closeShoppers ends the sessions that stay open. Their next errands start new ones.
func (r *run) closeShoppers() {
	for _, w := range slices.Concat(r.shoppers.backed, r.shoppers.unbacked) {
		w.alone(func() {})
	}
}
