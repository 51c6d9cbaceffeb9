package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// A rivalRecord is what two devices paid from one wallet, what its desk credited, and what the wallet had left.
type rivalRecord struct {
	idRecord
	Balance uint64
}

// payAsRivals has two devices pay from one wallet at the same moment. Every try has only the key, and does not claim the chain.
// They take turns at sharing an id of their own, sharing a drawn id, and having one of either kind each.
func (r *run) payAsRivals(ctx, load context.Context) error {
	f := r.newFirm(ctx, 1, 1)
	defer f.close()
	deskKey := f.founders[0]
	desk := f.fund(plenty, deskKey)[0]
	key, first := f.hire(desk, plenty)
	first.Crash()
	if f.err != nil {
		return f.err
	}
	f.follow(desk)
	second := &phone{run: r, load: load, network: r.trusting(f.account), key: key}
	devices := []func(func(*client.Client)){func(errand func(*client.Client)) { errand(f.client) }, second.visit}

	var round uint64
	every(load, 200*time.Millisecond, func() {
		round++
		drawn := client.NewPayID()
		var both sync.WaitGroup
		for device, use := range devices {
			note := keyedNote{ID: 2 * round, Amount: 1 + round%9}
			useDrawn := round%3 == 1
			if round%3 == 2 && device == 1 {
				note.ID, useDrawn = note.ID+1, true
			}
			pay := func(ctx context.Context, id string, p client.Payment) (result client.Result, err error) {
				if useDrawn {
					id = drawn
				}
				rest(ctx, rand.N(tick)) // so that the two meet at different steps
				use(func(c *client.Client) {
					w := must(c.OpenWriter(ctx, key, client.WriterOptions{}))
					defer w.Crash()
					result, err = w.Pay(ctx, id, p)
				})
				return result, err
			}
			both.Go(func() { r.tryID(ctx, &r.Rivals.idRecord, pay, deskKey.Address(), note) })
		}
		both.Wait()
	})
	return persist(ctx, func() error { return f.readRivals(key, desk) })
}

// readRivals fails until the record is right, so that the last payments get time to arrive.
func (f *firm) readRivals(key client.Key, desk *client.Writer) error {
	f.Rivals.Arrived = nil
	for event, err := range desk.Events(0) {
		if err != nil {
			return err
		}
		for _, n := range event.Received {
			if n.For != nil && n.Discarded == "" {
				f.Rivals.Arrived = append(f.Rivals.Arrived, keyedNote{ID: serialOf(n.Memo), Amount: n.Amount, Note: tagOf(n.For.Note)})
			}
		}
	}
	state, err := f.client.Balance(f.ctx, key)
	f.Rivals.Balance = state.Balances.Of(asset).Lo
	rivalsPayOnce(&facts{record: f.record}, func(string, ...any) { err = errors.New("the wallet's books do not balance") })
	return err
}
