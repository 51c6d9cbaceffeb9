package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
)

// wages is what each shopper starts with: more than it can spend in any run.
const wages = 1 << 40

// A shopper is a wallet that pays desks from its own chain. Its writer stays open, and it consumes only in the drain.
type shopper struct {
	key    client.Key
	writer *client.Writer
}

// A hop links a wallet's note to the one with which a desk passed it on.
type hop struct {
	history.Step
	from, to history.ID
}

func (r *run) openShoppers(ctx context.Context) error {
	if r.Mix.WalletPays == 0 {
		return nil
	}
	r.shoppers = make([]shopper, (r.Shoppers+r.Parts-1)/r.Parts)
	r.options.Log("Paying %d shoppers their wages", len(r.shoppers))
	employers, source := make([]int, len(r.shoppers)), r.Source(shopperStream)
	for i := range employers {
		employers[i] = source.Desk()
	}
	return each(ctx, len(r.shoppers), func(ctx context.Context, i int) error {
		if err := r.openShopper(ctx, i, employers[i]); err != nil {
			return fmt.Errorf("shopper %d: %w", i, err)
		}
		return nil
	})
}

func (r *run) openShopper(ctx context.Context, i, employer int) (err error) {
	s := &r.shoppers[i]
	s.key = r.key("shopper", i*r.Parts+r.Part)
	s.writer, err = r.wallets.use(i, 1).OpenWriter(ctx, s.key, r.recording(s.key, ""))
	if err != nil {
		return err
	}
	payment := client.Payment{To: s.key.Address(), Asset: asset, Amount: wages}
	if float64(i) < r.UnbackedShare*float64(len(r.shoppers)) { // it makes its money up
		note, row := r.direct(s.key, payment, time.Now())
		err = r.sendAll(ctx, i, []client.Note{note}, []history.Note{row})
	} else if desk := r.anyPayer(employer, -1); desk != nil {
		_, err = desk.writer.Pay(ctx, "", payment)
	} else {
		err = errors.New("no desk is there to pay it")
	}
	for limit := time.Now().Add(patience); err == nil && len(s.writer.State().Balances) == 0; {
		if time.Now().After(limit) {
			return errors.New("its wages did not arrive")
		}
		err = s.writer.Receive(ctx)
	}
	return err
}

func (r *run) closeShoppers() {
	for _, s := range r.shoppers {
		if s.writer != nil {
			s.writer.Crash() // every payment has its outcome, and the state is in memory
		}
	}
}

func (r *run) shop(q *request, timing figures.Timing, finish func()) {
	timing.Payer, timing.Desk = figures.PaidByWallet, int16(q.Notes[0].To)
	r.shoppers[q.From].writer.PayAsync("", q.payments[0], func(result client.Result) {
		r.notePayment(&timing, result)
		r.time(&timing)
		r.trouble.warn("pay from a wallet", result.Err)
		finish()
	})
}

// followHops makes a wallet's payment count as settled when the last desk has it, and not the first.
// With several load processes, the last desk is most often another's.
func (r *run) followHops() {
	if r.hops.Len() == 0 || r.Parts > 1 {
		return
	}
	next, committed := map[history.ID]history.ID{}, figures.Committed(r.record)
	for h := range r.hops.All() {
		if _, ok := committed[h.Step]; ok {
			next[h.from] = h.to
		}
	}
	for t := range r.timings.All() {
		if id, passed := next[t.ID]; passed {
			t.ID = id
		}
	}
}
