package bench

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/node/heap"
	"noterelay.example/noterelay/internal/pause"
)

const (
	funds        = math.MaxUint64 / 2 // more than a desk can pay in any run
	backlogBatch = 256                // notes in one request
	atOnce       = 1024               // jobs of the preparation, and the fewest of the drain
)

// each runs job for 0 to count-1, many at once, and returns the first error.
func each(ctx context.Context, count int, job func(context.Context, int) error) error {
	return eachUpTo(ctx, atOnce, count, job)
}

// eachUpTo is each with at most limit jobs at once.
func eachUpTo(ctx context.Context, limit, count int, job func(context.Context, int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < count && inner.Err() == nil; i++ {
		group.Go(func() error { return job(inner, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// eachDesk is each for the desks that this process runs.
func (r *run) eachDesk(ctx context.Context, job func(context.Context, *desk) error) error {
	return each(ctx, len(r.desks), func(ctx context.Context, i int) error {
		if r.desks[i] == nil {
			return nil
		}
		if err := job(ctx, r.desks[i]); err != nil {
			return fmt.Errorf("desk %d: %w", i, err)
		}
		return nil
	})
}

// prepare does all that comes before the clock, and sets when that starts.
func (r *run) prepare(ctx context.Context) error {
	if r.Mix.WalletPays > 0 { // for the shoppers, but every client shares the network and reads it from its start
		r.Network.Trusted = []client.Hash{r.Account.ID(r.Network)}
	}
	if _, err := client.New(r.Network, r.Token, client.Options{}); err != nil {
		return err
	}
	r.desks = make([]*desk, r.Desks)
	for i, address := range r.Account.Partitions {
		if err := seal.CheckAddress(address); err != nil {
			return fmt.Errorf("desk %d: %w", i, err)
		}
		if r.owns(i) {
			r.desks[i] = &desk{run: r, number: i, key: r.keys[i]}
		}
	}
	r.options.Log("Funding %d desks and opening %d connections", len(r.keys), r.Connections/r.Parts)
	for _, stage := range []func(context.Context) error{r.deriveWalletKeys, r.connectWallets, r.openDesks, r.openShoppers, r.sendBacklogs, r.fillStalledMailbox} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	r.prepared.Store(time.Now().UnixMilli() + 1)
	heap.Warm(int64(r.headroom)) // page faults on the clock cost more than the notes do
	sealing := r.timeToSeal()
	ready, err := meet(ctx, r, "ready", time.Now().Add(sealing).UnixNano())
	if err != nil {
		return err
	}
	// Adding to the present keeps the monotonic clock.
	r.start = time.Now().Add(time.Until(time.Unix(0, slices.Max(ready))) + r.lead() + 100*time.Millisecond)
	return nil
}

func (r *run) openDesks(ctx context.Context) error {
	return r.eachDesk(ctx, func(inner context.Context, d *desk) error {
		if err := r.fund(inner, d); err != nil || r.backlogOf(d.number) > 0 {
			return err
		}
		d.mu.Lock()
		d.takeOver(ctx, d.stateDir())
		d.mu.Unlock()
		for limit := time.Now().Add(patience); d.paying.Load() == nil; {
			if !pause.For(inner, 5*time.Millisecond) || time.Now().After(limit) {
				return fmt.Errorf("could not claim its chain: %w", client.ErrUnreachable)
			}
		}
		return nil
	})
}

// fund empties a desk's mailbox of earlier runs' notes, starts its record, and gives it money.
func (r *run) fund(ctx context.Context, d *desk) error {
	c := r.newClient()
	defer c.Close()
	before, err := receive(ctx, c, d.key, client.WriterOptions{Account: r.Account, Opaque: r.Opaque, Accept: client.AcceptAll})
	if err != nil {
		return err
	}
	r.record.Starts.Add(history.ChainStart{Partition: history.PartyOf(d.key.Address()), Number: before.Number, Balances: sumsOf(before.Balances)})
	if r.Opaque {
		return nil
	}
	note, row := r.direct(r.key("bank", 0), client.Payment{To: d.key.Address(), Asset: asset, Amount: funds}, time.Now())
	if err := r.sendAll(ctx, d.number, []client.Note{note}, []history.Note{row}); err != nil {
		return err
	}
	_, err = receive(ctx, c, d.key, d.writerOptions(d.stateDir()))
	return err
}

// sendAll returns once all the notes are saved, or one cannot be.
func (r *run) sendAll(ctx context.Context, wallet int, notes []client.Note, rows []history.Note) error {
	results := make(chan history.Outcome, len(notes))
	r.attempt(wallet, (*client.Client).Post, notes, rows, func(_ int, outcome history.Outcome) { results <- outcome })
	for range notes {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case outcome := <-results:
			if outcome != history.Saved {
				return fmt.Errorf("a note was not saved within %v", patience)
			}
		}
	}
	return nil
}

func (r *run) backlogOf(desk int) (notes int) {
	for _, b := range r.Backlog {
		if b.Desk == desk {
			notes += b.Notes
		}
	}
	return notes
}

func (r *run) sendBacklogs(ctx context.Context) error {
	return r.eachDesk(ctx, func(ctx context.Context, d *desk) error {
		total := r.backlogOf(d.number)
		if total == 0 {
			return nil
		}
		r.options.Log("Sending a backlog of %d notes to desk %d", total, d.number)
		var taken atomic.Int64
		return each(ctx, 4*runtime.GOMAXPROCS(0), func(ctx context.Context, worker int) error {
			m, source := r.newMaker(), r.Source(uint64(backlogStream+worker))
			for {
				count := min(backlogBatch, total+backlogBatch-int(taken.Add(backlogBatch)))
				if count <= 0 {
					return nil
				}
				planned := workload.Request{From: source.Wallet()}
				for range count {
					planned.Notes = append(planned.Notes, workload.Note{To: d.number, Bytes: source.Bytes()})
				}
				q := m.ready(planned, time.Now())
				if err := r.sendAll(ctx, worker, q.notes, q.rows); err != nil {
					return fmt.Errorf("send its backlog: %w", err)
				}
			}
		})
	})
}
