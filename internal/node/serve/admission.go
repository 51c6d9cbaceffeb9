package serve

import (
	"context"
	"runtime"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/pause"
)

const (
	batchCost    = 500 * time.Microsecond // after which a checker takes no further request
	refuseEvery  = 10 * time.Millisecond
	stalledAfter = 500 * time.Millisecond
	maxCheckers  = 12
)

// A request waits for admission, decoded and not yet checked.
type request struct {
	client *client
	wire.Request
}

// admission runs the rule of package admit. Readers only decode and queue, and never wait. Checkers
// take batches while the loop has room, verify their hashes and signatures in parallel, and pass them on.
type admission struct {
	began time.Time
	wake  pause.Signal

	mu       sync.Mutex
	queue    admit.Queue[request]
	checking int           // checkers that are awake
	refusal  *time.Timer   // is set while requests wait
	passed   chan struct{} // closes once the last batch with a transition has reached the loop
}

// A batch is requests that one checker has taken.
type batch struct {
	requests []request
	cost     time.Duration

	// A chain's transitions must reach the loop in order, whichever checker is quicker.
	after, passed chan struct{}
}

// Run checks requests until ctx ends. It leaves a core to the loop.
func (s *Server) Run(ctx context.Context) error {
	var checkers sync.WaitGroup
	for range min(max(runtime.GOMAXPROCS(0)-1, 1), maxCheckers) {
		checkers.Go(func() { s.runChecker(ctx) })
	}
	checkers.Wait()
	return nil
}

func (s *Server) enqueue(c *client, r *wire.Request) {
	a := &s.admission
	job := admit.Job[request]{Price: admit.PriceOf(r.Body), Token: c.token.ID, Conn: c.id, Value: request{c, *r}}
	a.mu.Lock()
	a.queue.Push(time.Since(a.began), job)
	full := a.queue.Full()
	if a.refusal == nil {
		a.refusal = time.AfterFunc(refuseEvery, s.refuseOnTime)
	}
	a.mu.Unlock()
	if full {
		s.refuse()
	}
}

// Admit wakes a checker if there is work for one, and none is awake.
func (s *Server) Admit() {
	a := &s.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.checking == 0 && s.admissible() {
		a.wake.Raise()
	}
}

// admissible needs the admission's lock.
func (s *Server) admissible() bool {
	calls, load := s.Loop.Room()
	return calls && s.admission.queue.Ready(time.Since(s.admission.began), load)
}

func (s *Server) runChecker(ctx context.Context) {
	a := &s.admission
	var b batch
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.wake:
		}
		a.mu.Lock()
		a.checking++
		for s.admissible() {
			s.takeBatch(&b)
			a.mu.Unlock()
			s.check(ctx, &b)
			a.mu.Lock()
		}
		a.checking--
		a.mu.Unlock()
	}
}

// takeBatch needs the admission's lock. It wakes a further checker if it leaves work behind.
func (s *Server) takeBatch(b *batch) {
	a := &s.admission
	*b = batch{requests: b.requests[:0]}
	now := time.Since(a.began)
	_, load := s.Loop.Room()
	for b.cost < batchCost {
		job, found := a.queue.Take(now, load)
		if !found {
			break
		}
		if job.Value.client.gone.Load() {
			continue
		}
		if len(b.requests) == 0 {
			s.Meter.Admitted(now - job.Since)
		}
		b.requests = append(b.requests, job.Value)
		b.cost += job.Cost
		if job.Class == admit.Transition && b.passed == nil {
			b.after, b.passed = a.passed, make(chan struct{})
			a.passed = b.passed
		}
	}
	s.Loop.Reserve(b.cost)
	if s.admissible() {
		a.wake.Raise()
	}
}

func (s *Server) check(ctx context.Context, b *batch) {
	calls := make([]wire.Call, 0, len(b.requests))
	for i := range b.requests {
		c, r := b.requests[i].client, &b.requests[i].Request
		if problem := c.check(r); problem != nil {
			c.decline(r, problem)
		} else if _, status := r.Body.(*wire.Status); status {
			go c.answerStatus(ctx, r.ID)
		} else {
			calls = append(calls, c.callOf(r))
		}
	}
	clear(b.requests)
	if b.after != nil {
		<-b.after
	}
	s.Loop.Call(loop.Batch{Calls: calls, Cost: b.cost})
	if b.passed != nil {
		close(b.passed)
	}
}

func (s *Server) refuseOnTime() {
	s.refuse()
	s.Admit()
	a := &s.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queue.Len() == 0 {
		a.refusal = nil
	} else {
		a.refusal.Reset(refuseEvery)
	}
}

// refuse answers the requests that have waited too long, or have no room.
func (s *Server) refuse() {
	a := &s.admission
	for {
		a.mu.Lock()
		job, retryAfter, found := a.queue.Refuse(time.Since(a.began))
		a.mu.Unlock()
		if !found {
			return
		}
		problem := wire.Busy(retryAfter, "this operator is busy")
		if s.Loop.Stalled() > stalledAfter { // clients stay with a busy operator, and must leave this one
			problem = wire.Problemf(wire.NotReady, "this node is waiting for its disk")
		}
		job.Value.client.decline(&job.Value.Request, problem)
	}
}
