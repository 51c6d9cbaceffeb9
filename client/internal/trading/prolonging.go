package trading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A teller releases no offer past a list that its mailbox had by the old expiry. If a list arrives later, each teller
// decides for its own share. An offer that any of them has released has lapsed, and the desk ends it at the others too.
// Only the tellers' returns show that: a share that is not on sale may as well have sold out at the new price.

var errLapsedAndSold = errors.New("the offer has ended, and part of it was sold, perhaps at the new price")

// lookEvery is slow, since each look is a transition of each teller.
const lookEvery = 250 * time.Millisecond

// A prolongation gives an offer a later expiry.
type prolongation struct {
	before   money.Standing // the desk's record, when it drafted this
	from, to slip.Time
}

func prolongations(
	d *money.Draft, desk format.Address, open []slip.Offer, changes []money.Requote,
) (all []prolongation) {
	for _, o := range open {
		p := prolongation{from: o.Until}
		for _, c := range changes {
			if c.Offer == o.Ref {
				p.to = cmp.Or(c.Until, p.to)
			}
		}
		if p.to > p.from && codec.Decode(d.Get(money.OfferKey(desk, o.Ref)), &p.before) == nil {
			all = append(all, p)
		}
	}
	return all
}

// endLapsed is called once the lists have arrived. It ends the offers that have lapsed, and returns them.
// That is an error unless nothing was sold of them, which shows that their new prices never took effect.
func endLapsed(ctx context.Context, w *partition.Writer, all []prolongation) (ended []slip.Ref, _ error) {
	now := slip.At(w.Client.Now())
	// If the new expiry has passed too, the offer is over whichever a teller went by.
	late := slices.DeleteFunc(all, func(p prolongation) bool { return now <= p.from || p.to < now })
	if len(late) == 0 {
		return nil, nil
	}
	t, err := traderIn(ctx, w, format.Hash{}, "")
	if err != nil {
		return nil, err
	}
	lapsed, err := awaitLapses(ctx, w, &t, late)
	for _, p := range lapsed {
		done := cancelAsDesk(ctx, w, &t, p.before.Ref)
		err = cmp.Or(err, done.Err)
		if done.Released != p.before.Released+p.before.Amount {
			err = cmp.Or(err, errLapsedAndSold)
		}
		ended = append(ended, p.before.Ref)
	}
	return ended, err
}

// awaitLapses waits until each offer is known to have lapsed or not. With an error it returns those that it has found.
func awaitLapses(
	ctx context.Context, w *partition.Writer, t *trader, unknown []prolongation,
) (lapsed []prolongation, _ error) {
	silent := fmt.Errorf("%w: %w", link.ErrTimeout, api.ErrTellerSilent)
	ctx, cancel := context.WithTimeoutCause(ctx, w.Client.Pool.Timeout, silent)
	defer cancel()
	err := pause.Until(ctx, lookEvery, func() (bool, error) {
		// The books are read first. So if the tellers then have all that those say is out, no return is on its way.
		books, err := booksAfter(ctx, w, t, math.MaxInt)
		if err != nil {
			return false, err
		}
		out := map[slip.Ref]uint64{}
		unknown = slices.DeleteFunc(unknown, func(p prolongation) bool {
			rest, released, found := accounted(books, w.Key.Address(), p.before.Ref)
			if released > p.before.Released {
				lapsed = append(lapsed, p)
				return true
			}
			out[p.before.Ref] = rest
			return found && rest == 0
		})
		if len(unknown) == 0 {
			return true, nil
		}
		shares, err := sharesOnSale(ctx, w, t)
		unknown = slices.DeleteFunc(unknown, func(p prolongation) bool {
			there := shares[p.before.Ref]
			return there.tellers == len(t.tellers) || there.tellers > 0 && there.amount == out[p.before.Ref]
		})
		return len(unknown) == 0, err
	})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return lapsed, err
}

// accounted returns how much of a desk's offer no teller has accounted for, and how much they have released.
func accounted(books *money.Draft, desk format.Address, ref slip.Ref) (rest, released uint64, found bool) {
	var o money.Standing
	if codec.Decode(books.Get(money.OfferKey(desk, ref)), &o) == nil {
		return o.Amount, o.Released, true
	}
	var ending money.Ending
	found = codec.Decode(books.Get(money.EndingKey(ref)), &ending) == nil
	return 0, ending.Amount, found
}

// onSale is how many tellers have a share of an offer on sale, and how much that is.
type onSale struct {
	tellers int
	amount  uint64
}

func sharesOnSale(ctx context.Context, w *partition.Writer, t *trader) (map[slip.Ref]onSale, error) {
	all := map[slip.Ref]onSale{}
	for _, teller := range t.tellers {
		there, err := lookAt(ctx, w, t.treasury, teller, w.Key.Wallet())
		if err != nil {
			return nil, err
		}
		for _, o := range there {
			all[o.Ref] = onSale{all[o.Ref].tellers + 1, all[o.Ref].amount + o.Amount}
		}
	}
	return all, nil
}
