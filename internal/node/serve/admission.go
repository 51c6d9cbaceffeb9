package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

// A request waits for admission, decoded and not yet checked.
type request struct {
	client *client
	wire.Request
}

// offer admits a request at once if nothing stands in its way, and otherwise queues it by the rule of package admit.
func (st *station) offer(c *client, r *wire.Request) {
	st.intake.Offer(st.Clock(), admit.Job[request]{Price: admit.PriceOf(r.Body), Token: c.Token.ID, Conn: c.id, Tab: &c.tab, Value: request{c, *r}})
}

// admit makes a request's costly checks, and adds it to the batch for the loop. It does nothing if the sender has given up.
func (st *station) admit(r request, waited time.Duration) bool {
	c, batch := r.client, &st.intake.Batch
	if !c.attached {
		return false
	}
	if batch.Cost == 0 {
		st.server.Meter.Admitted(waited)
	}
	if problem := c.charge(&r.Request); problem != nil {
		r.decline(problem)
		return true
	}
	if !st.checks.Holding() && r.Key == nil { // as for every note
		st.pass(r, false)
		return true
	}
	st.hold(r)
	return true
}

// hold has a request's signatures checked with the others of this pass.
func (st *station) hold(r request) {
	c, net, accepted := r.client, st.server.Network, false
	if r.Key != nil && !c.Showed(r.Key) && !c.suspect {
		st.checks.AddCredential(net, &c.Challenge, r.Key, &accepted)
	}
	if submit, ok := r.Body.(*wire.Submit); ok && !c.suspect {
		st.checks.AddTransition(net, submit.Transition)
	}
	st.checks.Hold(func() { st.pass(r, accepted) })
}

// pass adds a request to the batch, if it passes the costly checks. With accepted, its credential has already.
func (st *station) pass(r request, accepted bool) {
	c, batch := r.client, &st.intake.Batch
	if accepted {
		c.Remember(r.Key)
	}
	if problem := c.check(&r.Request); problem != nil {
		c.suspect = true
		r.decline(problem)
	} else if asksStatus(&r.Request) {
		go c.answerStatus(st.life, r.Request)
	} else {
		batch.Calls = append(batch.Calls, c.callOf(&r.Request))
	}
}

func (r request) decline(problem *wire.Problem) { r.client.decline(&r.Request, problem) }
