package turn

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

// stalledAfter is how long a turn or a sync may take before the node admits nothing more.
const stalledAfter = 500 * time.Millisecond

// An Intake carries one worker's requests to the turns, by the rule of package admit. Only that worker may use it.
type Intake[T any] struct {
	Turns *Turns
	Queue admit.Queue[T]
	Batch Batch

	// Admit makes a request's costly checks, and adds its call to the Batch.
	// It reports false if it did nothing, because the sender has given up.
	Admit func(request T, waited time.Duration) bool
	// Decline answers a request that will not be served.
	Decline func(request T, problem *wire.Problem)

	Behind bool
	stalled bool // the node waits for its disk
}

// Offer admits a request at once if nothing stands in its way, and otherwise queues it.
func (in *Intake[T]) Offer(now time.Duration, job admit.Job[T]) {
	if room, load := in.room(); room && in.Queue.Passes(now, job.Price, load) {
		in.admit(job, 0)
		return
	}
	in.Queue.Push(now, job)
	if in.Queue.Full() {
		in.RefuseOverdue(now)
	}
}

// Observe begins each of the worker's passes. It reports whether the queue's grants may have changed.
func (in *Intake[T]) Observe(now time.Duration) bool {
	_, load := in.room()
	load.Stalled = in.Turns.Stalled()
	in.stalled = load.Stalled > stalledAfter
	return in.Queue.Observe(now, load)
}

// AdmitWaiting fills the batch from the queue, as far as the turns have room.
func (in *Intake[T]) AdmitWaiting(now time.Duration) {
	for room, load := in.room(); room; room, load = in.room() {
		job, found := in.Queue.Take(now, load)
		if !found {
			return
		}
		in.admit(job, now-job.Since)
	}
}

// RefuseOverdue answers the requests that have waited too long, or have no room.
func (in *Intake[T]) RefuseOverdue(now time.Duration) {
	for {
		job, retryAfter, found := in.Queue.Refuse(now)
		if !found {
			return
		}
		problem := wire.Busy(retryAfter, "this operator is busy")
		if in.stalled { // clients stay with a busy operator, and must leave this one
			problem = wire.Problemf(wire.NotReady, "this node is waiting for its disk")
		}
		in.Decline(job.Value, problem)
	}
}

func (in *Intake[T]) room() (calls bool, load admit.Load) {
	calls, load = in.Turns.room(&in.Batch)
load.Behind = in.Behind
	return calls && !in.stalled, load
}

func (in *Intake[T]) admit(job admit.Job[T], waited time.Duration) {
	if in.Admit(job.Value, waited) {
		in.Batch.Cost += job.Cost
		in.Batch.bytes += int64(job.Bytes)
	}
}
