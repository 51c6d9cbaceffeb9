package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/pause"
)

// pastPerCore is how many payments of a history each of the load's cores keeps open.
const pastPerCore = 256

// askAgainAfter spaces the repeats of a payer that is away.
const askAgainAfter = 100 * time.Millisecond

// A repeat pays one of the history's payments again, under its id.
type repeat func(context.Context) client.Result

// livePast makes the payments of the workload's history, and returns once they have settled. They are checked, and in no figure.
func (r *run) livePast(ctx context.Context) error {
	if r.History == nil {
		return nil
	}
	if _, err := meet(ctx, r, "ready for the history", true); err != nil {
		return err
	}
	count := r.ownBelow(r.History.Payments)
	r.options.Log("Making a history of %d payments", count)
	r.watch = figures.NewWatch(history.Span{From: history.Now(), To: history.Now().Add(time.Second)}, 0)
	defer func() {
		r.timings, r.sales, r.collections = history.Table[figures.Timing]{}, history.Table[sale]{}, history.Table[figures.Errand]{}
	}()
	defer inBackground(ctx, func(ctx context.Context) { r.collect(ctx, time.Now()) })()
	for round := 0; count > 0; round++ {
		r.payPast(ctx, count, round)
		unmade := int(r.untimed.Swap(0))
		if unmade > 0 && (r.Mix.DeskToWallet == 0 || round == maxPastRounds) {
			return fmt.Errorf("make the history: %d payments were left, and %w", unmade, errNoMoney)
		}
		count = unmade
		if count > 0 && !pause.For(ctx, spendableAfter) {
			return ctx.Err()
		}
	}
	for t := range r.timings.All() {
		if t.Outcome == history.InDoubt {
			return errors.Join(fmt.Errorf("a payment of the history had no outcome within %v", patience), ctx.Err())
		}
	}
	return r.settlePast(ctx)
}

// maxPastRounds bounds how often a history waits for payouts, when its shoppers have run out of money.
const maxPastRounds = 100

// payPast offers payments of the workload's mix as fast as they are taken, and waits for their outcomes.
func (r *run) payPast(ctx context.Context, count, round int) {
	defer context.AfterFunc(ctx, r.closeClients)()
	cores := runtime.GOMAXPROCS(0)
	room := semaphore.NewWeighted(int64(max(pastPerCore*cores, r.NotesPerRequest, r.DeskNotesPerRequest)))
	var taken, done atomic.Int64
	defer r.tellProgress(ctx, &done, count, "payments made")()
	var workers sync.WaitGroup
	for worker := range cores {
		workers.Go(func() {
			m, source := r.newMaker(), r.Source(uint64(pastStream+(round*cores+worker)*r.Parts+r.Part))
			for {
				planned := source.Faultless()
				notes := len(planned.Notes)
				notes = min(notes, count+notes-int(taken.Add(int64(notes))))
				if notes <= 0 || room.Acquire(ctx, int64(notes)) != nil {
					return
				}
				planned.Notes = planned.Notes[:notes]
				q := m.ready(planned, time.Now())
				q.keyed, q.repeated = true, source.Float64() < r.History.RepeatShare
				r.send(q, time.Now(), func() { done.Add(1); room.Release(1) })
			}
		})
	}
	workers.Wait()
	r.writes.Wait()
}

// settlePast waits until the wallets have collected, and a root covers all that the desks have consumed.
func (r *run) settlePast(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, meetingLimit)
	defer cancel()
	if err := pause.Until(limited, lookEvery, r.collector.idle); err != nil {
		return fmt.Errorf("wait for the history's wallets to collect: %w", err)
	}
	if err := r.awaitQuiet(ctx, "history", meetingLimit); err != nil {
		return err
	}
	heads := map[history.Party]uint64{}
	for _, d := range r.desks {
		if d != nil {
			if host := d.paying.Load(); host != nil {
				heads[history.PartyOf(d.key.Address())] = host.realWriter().State().Number
			}
		}
	}
	return r.awaitRoot(ctx, heads)
}

// age stops every program cleanly, and starts it again with a later clock. The nodes of a running network are not the benchmark's to stop.
func (r *run) age(ctx context.Context) error {
	if r.History == nil {
		return nil
	}
	r.closeShoppers()
	r.stopDesks(ctx, func(*desk) bool { return true })
	r.stopTellers(false)
	r.hangUp()
	if r.cluster != nil {
		r.shift = r.History.Age.Duration()
		r.options.Log("Restarting everything, %v later", r.shift)
		if err := r.cluster.Restart(ctx, r.shift); err != nil {
			return fmt.Errorf("restart the nodes: %w", err)
		}
		if err := r.loadLocal(r.cluster.Net); err != nil { // its ports may have moved
			return err
		}
	}
	return errors.Join(r.connectWallets(ctx), r.startTellers(ctx), r.startDesks(ctx, func(d *desk) bool { return r.backlogOf(d.number) == 0 }))
}

// repeatPast spreads the repeats evenly over the run. The checker compares their outcomes with the first ones.
func (r *run) repeatPast(ctx context.Context) {
	all := slices.Collect(r.repeats.All())
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var repeating sync.WaitGroup
	var unanswered atomic.Int64
	for i, again := range all {
		if !(r.Duration * workload.Seconds(i) / workload.Seconds(len(all))).Reach(ctx, r.start) {
			break
		}
		repeating.Go(func() {
			// A payer may be away, or the network without a majority, until the clock stops.
			result := (*again)(ctx)
			for result.Outcome == client.InDoubt && time.Since(r.end()) < patience && pause.For(ctx, askAgainAfter) {
				result = (*again)(ctx)
			}
			if result.Outcome == client.InDoubt && ctx.Err() == nil {
				unanswered.Add(1)
				r.trouble.warn("repeat a payment", result.Err)
			}
		})
	}
	repeating.Wait()
	if n := unanswered.Load(); n > 0 {
		r.trouble.fail(fmt.Errorf("%d of %d repeated payments did not get their first outcome, and are in doubt", n, len(all)))
	}
}

func (d *desk) repeatOf(id string, p client.Payment) repeat {
	return func(ctx context.Context) client.Result {
		host := d.paying.Load()
		if host == nil {
			return client.Result{Err: fmt.Errorf("desk %d is away", d.number)}
		}
		result, _ := host.realWriter().Pay(ctx, id, p) // the result has the error
		d.run.recordTry(d.key, id, 0, &p, result)
		return result
	}
}

func (r *run) repeatOfNote(wallet int, note client.Note, row history.Note) repeat {
	return func(context.Context) client.Result {
		results := make(chan client.Result, 1)
		r.attempt(wallet, (*client.Client).Repost, []client.Note{note}, []history.Note{row}, func(_ int, result client.Result) { results <- result })
		return <-results
	}
}
