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
	// paidElsewhere counts the wages that each backed one has from other processes' desks.
	paidElsewhere []int
	purses        purses // only if money is finite
}

func (r *run) hasShoppers() bool { return r.Mix.WalletPays > 0 || r.Money != nil }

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
	s, stays := &r.shoppers, r.Visits == nil && r.Mix.WalletPays > 0
	for i := r.Part; i < r.Unbacked(); i += r.Parts {
		s.unbacked = append(s.unbacked, &wallet{run: r, key: r.key("shopper", i), line: i / r.Parts, stays: stays})
	}
	for i := r.Part; i < r.Shoppers-r.Unbacked(); i += r.Parts {
		s.backed = append(s.backed, &wallet{run: r, key: r.backedKey(i), line: i / r.Parts, stays: stays})
		if r.Money != nil {
			r.wallets.Store(i, s.backed[i/r.Parts])
		}
	}
	r.options.Log("Paying %d shoppers their wages", len(s.backed))
	if err := errors.Join(r.payWages(ctx), r.forge(ctx)); err != nil {
		return err
	}
	if _, err := meet(ctx, r, "done with the wages", true); err != nil {
		return err
	}
	desks, amount := r.wages()
	total, all := uint64(desks)*amount, slices.Concat(s.backed, s.unbacked)
	if r.Money != nil {
		s.purses.price, s.purses.random = r.Money.Price, r.Rand(purseStream+uint64(r.Part)<<32)
		for _, w := range s.backed {
			s.purses.change(w, int64(total))
		}
	}
	return r.eachWallet(ctx, "shoppers have their wages", len(all), func(ctx context.Context, i int) error {
		if i >= len(s.backed) {
			return all[i].collectUpTo(ctx, plenty)
		}
		return all[i].collectUpTo(ctx, total)
	})
}

// payWages has this process's desks pay every shopper who drew them, whichever process runs that shopper.
func (r *run) payWages(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	desks, amount := r.wages()
	source, room := r.Source(shopperStream), semaphore.NewWeighted(wagesAtOnce)
	r.shoppers.paidElsewhere = make([]int, len(r.shoppers.backed))
	for shopper := range r.Shoppers - r.Unbacked() {
		for _, employer := range source.Employers(desks) {
			if !r.owns(employer) {
				if r.owns(shopper) {
					r.shoppers.paidElsewhere[shopper/r.Parts]++
				}
				continue
			}
			host := r.desks[employer].paying.Load()
			if host == nil {
				return fmt.Errorf("desk %d is not there to pay wages", employer)
			}
			if room.Acquire(ctx, 1) != nil {
				return context.Cause(ctx)
			}
			host.writer.PayAsync("", client.Payment{To: r.backedKey(shopper).Address(), Asset: asset, Amount: amount}, func(result client.Result) {
				if result.Err != nil {
					fail(fmt.Errorf("pay shopper %d its wages: %w", shopper, result.Err))
				}
				room.Release(1)
			})
		}
	}
	_ = room.Acquire(ctx, wagesAtOnce) // it fails only with the cause below
	return context.Cause(ctx)
}

// forge has each unbacked shopper send itself its money.
func (r *run) forge(ctx context.Context) error {
	return each(ctx, len(r.shoppers.unbacked), func(ctx context.Context, i int) error {
		key := r.shoppers.unbacked[i].key
		note, row := r.direct(key, client.Payment{To: key.Address(), Asset: asset, Amount: plenty}, time.Now())
		return r.sendAll(ctx, i, []client.Note{note}, []history.Note{row})
	})
}

func (w *wallet) collectUpTo(ctx context.Context, total uint64) (err error) {
	s := w.join()
	defer w.leave()
	defer w.received.Store(0) // the collector expects none of these
	for limit, wait := time.Now().Add(patience), time.Duration(0); w.balance.Load() < total; wait = collectAfter {
		if time.Now().After(limit) || !pause.For(ctx, wait) {
			return errors.Join(fmt.Errorf("the wages of %v did not arrive", w.key.Address()), err)
		}
		err = s.collect(ctx)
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
