package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

const stalledAfter = 500 * time.Millisecond

// A request waits for admission, decoded and not yet checked.
type request struct {
	client *client
	wire.Request
}

// room reports whether the loop wants more calls from this station, and how the operators are keeping up.
func (st *station) room() (calls bool, load admit.Load) {
	calls, load = st.server.Loop.Room(&st.batch)
	return calls && !st.stalled, load
}

// offer admits a request at once if nothing stands in its way, and otherwise queues it by the rule of package admit.
func (st *station) offer(c *client, r *wire.Request) {
	price := admit.PriceOf(r.Body)
	if room, load := st.room(); room && st.queue.Passes(st.clock(), price, load) {
		st.admit(c, r, price.Cost, 0)
		return
	}
	st.queue.Push(st.clock(), admit.Job[request]{Price: price, Token: c.token.ID, Conn: c.id, Tab: &c.tab, Value: request{c, *r}})
	if st.queue.Full() {
		st.refuseOverdue()
	}
}

func (st *station) admitWaiting() {
	_, load := st.room()
	load.Stalled = st.server.Loop.Stalled()
	if st.queue.Observe(st.clock(), load) {
		st.server.Meter.Granted(st.queue.Grant(st.clock(), new(admit.Tab)))
	}
	for room, load := st.room(); room; room, load = st.room() {
		job, found := st.queue.Take(st.clock(), load)
		if !found {
			return
		}
		if c := job.Value.client; c.attached { // otherwise its sender has given up
			st.admit(c, &job.Value.Request, job.Cost, st.clock()-job.Since)
		}
	}
}

// admit makes a request's costly checks, and adds it to the batch for the loop.
func (st *station) admit(c *client, r *wire.Request, cost, waited time.Duration) {
	if st.batch.Cost == 0 {
		st.server.Meter.Admitted(waited)
	}
	st.batch.Cost += cost
	if problem := c.check(r); problem != nil {
		c.decline(r, problem)
	} else if _, status := r.Body.(*wire.Status); status {
		go c.answerStatus(st.life, r.ID)
	} else {
		st.batch.Calls = append(st.batch.Calls, c.callOf(r))
	}
}

// refuseOverdue answers the requests that have waited too long, or have no room.
func (st *station) refuseOverdue() {
	for {
		job, retryAfter, found := st.queue.Refuse(st.clock())
		if !found {
			return
		}
		problem := wire.Busy(retryAfter, "this operator is busy")
		if st.stalled { // clients stay with a busy operator, and must leave this one
			problem = wire.Problemf(wire.NotReady, "this node is waiting for its disk")
		}
		job.Value.client.decline(&job.Value.Request, problem)
	}
}
