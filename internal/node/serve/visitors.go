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
}

func (v *visitors) throttle(writes bool) *admit.Throttle {
	if writes {
		return &v.writers
	}
	return &v.readers
}

// admitted counts a request that leaves the queue. Waits for answers are let in whatever the load.
func (v *visitors) admitted(token format.TokenID, body codec.Value, waited, now time.Duration) {
	if _, awaits := body.(*wire.Await); !awaits {
		_, writes := body.(*wire.Send)
		v.throttle(writes).Count(now, token, waited >= admit.LongWait)
	}
}

// declined counts a refusal that fewer visits might have spared. A node with no time to spare may also take its peers
// for lost, or fall behind them. One that has time must let wallets in, to tell them that.
func (v *visitors) declined(token format.TokenID, problem *wire.Problem, now time.Duration, spare func() bool) {
	starved := (problem.Reason == wire.NoMajority || problem.Reason == wire.NotReady) && !spare()
	if starved || problem.Reason == wire.Overloaded {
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
