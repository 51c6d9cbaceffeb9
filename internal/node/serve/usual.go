package serve

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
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

// A sample is the request of a visit that is timed for that.
type sample struct {
	id    uint64
	began time.Time // zero while there is none
}

func (s *sample) offer(r *wire.Request, now time.Time) {
	fetch, reads := r.Body.(*wire.Fetch)
	if _, sends := r.Body.(*wire.Send); s.began.IsZero() && (sends || reads && !fetch.Wait) {
		*s = sample{r.ID, now}
	}
}

// settle counts no refusal, since one may come at once, or only when a sibling is given up.
func (s *sample) settle(r *wire.Reply, now time.Time, u *usual) {
	if s.began.IsZero() || r.ID != s.id {
		return
	}
	if _, declined := r.Body.(*wire.Problem); !declined {
		u.observe(now.Sub(s.began))
	}
	*s = sample{}
}
