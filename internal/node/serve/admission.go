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
	st.intake.Offer(st.clock(), admit.Job[request]{Price: admit.PriceOf(r.Body), Token: c.token.ID, Conn: c.id, Tab: &c.tab, Value: request{c, *r}})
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
	if problem := c.check(&r.Request); problem != nil {
		r.decline(problem)
	} else if _, status := r.Body.(*wire.Status); status {
		go c.answerStatus(st.life, r.ID)
	} else {
		batch.Calls = append(batch.Calls, c.callOf(&r.Request))
	}
	return true
}

func (r request) decline(problem *wire.Problem) { r.client.decline(&r.Request, problem) }
