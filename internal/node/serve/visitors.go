package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

// A usual is about the p90 of how long a station's visitors have lately waited, for requests that are not held.
type usual time.Duration

func (u *usual) observe(took time.Duration) {
	if gap := usual(took) - *u; gap > 0 {
		*u += gap / 8
	} else {
		*u += gap / 64
	}
}

func (u *usual) get() time.Duration { return time.Duration(*u) }

// visitors is how a station's visitors have lately fared.
type visitors struct {
	usual            usual
	readers, writers admit.Throttle
	node             interface {
		Spare() bool
		Pressed() bool
	}
}

func (v *visitors) throttle(writes bool) *admit.Throttle {
	if writes {
		return &v.writers
	}
	return &v.readers
}

// admitted counts a request that leaves the queue. Waits for answers are let in whatever the load.
// Reads give way as soon as the writes queue, since they are nearly half of all visits, and can come again.
func (v *visitors) admitted(token format.TokenID, body codec.Value, waited, now time.Duration) {
	if _, awaits := body.(*wire.Await); !awaits {
		_, writes := body.(*wire.Send)
		v.throttle(writes).Count(now, token, waited >= admit.LongWait || !writes && v.node.Pressed())
	}
}

// declined counts a refusal that fewer visits might have spared.
func (v *visitors) declined(token format.TokenID, problem *wire.Problem, now time.Duration) {
	counts := false
	switch problem.Reason {
	case wire.Overloaded:
		counts = true
	case wire.NoMajority, wire.NotReady: // a node that has time must let wallets in, to tell them that
		counts = !v.node.Spare()
	case wire.Behind: // otherwise it is one teller's own trouble
		counts = v.node.Pressed()
	}
	if counts {
		v.throttle(len(problem.Notes) > 0).Count(now, token, true)
	}
}

// A sample is the request of a visit that is timed for the usual.
type sample struct {
	id    uint64
	began time.Duration
	open  bool
}

func (s *sample) offer(r *wire.Request, now time.Duration) {
	fetch, reads := r.Body.(*wire.Fetch)
	if _, sends := r.Body.(*wire.Send); !s.open && (sends || reads && !fetch.Wait) {
		*s = sample{r.ID, now, true}
	}
}

// settle times no refusal, since one may come at once, or only when a sibling is given up.
func (s *sample) settle(r *wire.Reply, now time.Duration, u *usual) {
	if !s.open || r.ID != s.id {
		return
	}
	s.open = false
	if _, declined := r.Body.(*wire.Problem); !declined {
		u.observe(now - s.began)
	}
}
