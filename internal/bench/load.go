package bench

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/pause"
)

// The streams of the workload's random numbers.
const (
	openLoopStream = iota
	pollStream
	reconnectStream
	shopperStream
	purseStream
	backlogStream    = 1 << 20
	closedLoopStream = 1 << 21
	pastStream       = 1 << 22
)

const (
	maxSealing  = 20 * time.Second // before the clock starts
	maxLead     = 3 * time.Second  // how far the sealing keeps ahead of the clock
	aheadBytes  = 2 << 30          // of notes that are sealed and not yet sent
	batchNotes  = 16               // that a sealer takes at once
	batchSpan   = 50 * time.Millisecond
	noteBytes   = 500 // that a waiting note takes besides its payload
	shortestNap = 50 * time.Microsecond
)

func (r *run) lead() time.Duration { return min(maxLead, r.Duration.Duration()/4) }

// timeToSeal estimates from a sample how long the sealers need before the clock
// starts. Wallets seal on their own machines, so that work should not be on the clock.
func (r *run) timeToSeal() time.Duration {
	sampled, bytes := 0, 0
	m := r.newMaker()
	began := time.Now()
	for b := range r.batches {
		for _, q := range b.planned {
			m.ready(q, began)
		}
		sampled += b.notes
		bytes += b.bytes
		if time.Since(began) > 100*time.Millisecond {
			break
		}
	}
	if sampled == 0 {
		return 0
	}
	samples := min(r.Offered()/float64(r.Parts*sampled), aheadBytes/float64(bytes))
	const slack = 1.5 // all cores together are slower than one alone
	needed := slack * samples * float64(time.Since(began)) / float64(runtime.GOMAXPROCS(0))
	return min(time.Duration(needed), maxSealing)
}

// A batch is consecutive requests, which one sealer makes ready.
type batch struct {
	planned      []workload.Request
	notes, bytes int
	requests     chan []*request
}

// openLoop offers each request when it is due, whatever became of those before.
// One goroutine plans, many seal, one keeps time and many send.
func (r *run) openLoop(ctx context.Context) {
	toSeal, inOrder := make(chan *batch, 64), make(chan *batch, aheadBytes/(batchNotes*noteBytes))
	due, room := make(chan *request, 1<<16), semaphore.NewWeighted(aheadBytes)
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		defer close(toSeal)
		defer close(inOrder)
		for b := range r.batches {
			if !r.awaitTurnToSeal(ctx, b) || room.Acquire(ctx, int64(min(b.bytes, aheadBytes))) != nil {
				return
			}
			inOrder <- b
			toSeal <- b
		}
	})
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() { r.sealBatches(toSeal) })
		workers.Go(func() {
			for q := range due {
				r.send(q, r.start.Add(q.Due), func() {})
			}
		})
	}
	defer close(due)
	for b := range inOrder {
		for _, q := range <-b.requests {
			if sleepUntil(ctx, r.start.Add(q.Due)) {
				due <- q
			}
		}
		room.Release(int64(min(b.bytes, aheadBytes)))
	}
}

// batches yields this process's share of the plan.
func (r *run) batches(yield func(*batch) bool) {
	if !r.offersLoad() {
		return
	}
	b, direct := &batch{requests: make(chan []*request, 1)}, 0
	for q := range r.Source(openLoopStream).OpenLoop() {
		owner := q.From
		if q.Kind == workload.WalletToDesk {
			owner, direct = direct, direct+1
		}
		if !r.owns(owner) {
			continue
		}
		if b.notes >= batchNotes || b.notes > 0 && q.Due-b.planned[0].Due > batchSpan {
			if !yield(b) {
				return
			}
			b = &batch{requests: make(chan []*request, 1)}
		}
		b.planned, b.notes = append(b.planned, q), b.notes+len(q.Notes)
		for _, n := range q.Notes {
			b.bytes += n.Bytes + noteBytes
		}
	}
	if b.notes > 0 {
		yield(b)
	}
}

// awaitTurnToSeal lets the sealers run flat out until shortly before the clock
// starts. From then on they only keep their lead, and leave the CPUs to the clients.
func (r *run) awaitTurnToSeal(ctx context.Context, b *batch) bool {
	if time.Until(r.start) > r.lead()/5 {
		return ctx.Err() == nil
	}
	return pause.For(ctx, time.Until(r.start.Add(b.planned[0].Due-r.lead())))
}

func (r *run) sealBatches(batches <-chan *batch) {
	m := r.newMaker()
	for b := range batches {
		requests := make([]*request, len(b.planned))
		for i, q := range b.planned {
			requests[i] = m.ready(q, r.start.Add(q.Due))
		}
		b.requests <- requests
	}
}

// sleepUntil is precise to about a tenth of a millisecond. It reports false if ctx ends first.
func sleepUntil(ctx context.Context, t time.Time) bool {
	for left := time.Until(t); left > 0 && ctx.Err() == nil; left = time.Until(t) {
		nap(min(max(left, shortestNap), 50*time.Millisecond))
	}
	return ctx.Err() == nil
}

// closedLoop keeps InFlight notes unacknowledged. A note is due once there is room for it.
func (r *run) closedLoop(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, r.end())
	defer cancel()
	room := semaphore.NewWeighted(int64(max(r.InFlight/r.Parts, r.NotesPerRequest, r.DeskNotesPerRequest)))
	release := func() { room.Release(1) }
	var workers sync.WaitGroup
	defer workers.Wait()
	for worker := range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			m, source := r.newMaker(), r.Source(uint64(closedLoopStream+worker*r.Parts+r.Part))
			for sleepUntil(ctx, r.start) {
				q := m.ready(source.Request(), time.Now())
				if room.Acquire(ctx, int64(len(q.Notes))) != nil {
					return
				}
				if now := time.Now(); now.Before(r.end()) {
					r.send(q, now, release)
				}
			}
		})
	}
}

// contexts is how many the jobs of every are spread over. After an overload, 200,000 polls may end within seconds.
// If all left one context, the cores would queue for its lock, and the desks would wait behind them.
const contexts = 64

// A turn is one of the jobs of every.
type turn struct {
	wallet int
	due    time.Time
}

// every starts a job for a random wallet, at this process's share of a steady
// rate, while the clock runs. It waits for the jobs.
func (r *run) every(ctx context.Context, perSecond float64, stream uint64, job func(ctx context.Context, t turn)) {
	var spread [contexts]context.Context
	for i := range spread {
		own, cancel := context.WithCancel(ctx)
		defer cancel()
		spread[i] = own
	}
	var jobs crew
	defer jobs.finish()
	draw := r.Rand(stream + uint64(r.Part)<<32)
	for i := 0; float64(i) < float64(r.Duration)*perSecond/float64(r.Parts); i++ {
		at := workload.Seconds(float64(i*r.Parts) / perSecond)
		if !at.Reach(ctx, r.start) {
			return
		}
		t := turn{draw.IntN(r.Wallets), r.start.Add(at.Duration())}
		jobs.start(func() { job(spread[i%contexts], t) })
	}
}
