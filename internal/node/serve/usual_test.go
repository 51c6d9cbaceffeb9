package serve

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestTheUsualTimeFollowsOnlyWhatIsServedAndNotHeld(t *testing.T) {
	var u usual
	visits := func(took time.Duration, request, reply codec.Value) {
		for range 500 {
			s, now := new(sample), time.Unix(1, 0)
			s.offer(&wire.Request{ID: 1, Body: request}, now)
			s.settle(&wire.Reply{ID: 1, Body: reply}, now.Add(took), &u)
		}
	}
	for _, took := range []time.Duration{300 * time.Millisecond, 20 * time.Millisecond} {
		visits(took, &wire.Send{}, &wire.Receipts{})
		visits(time.Minute, &wire.Await{}, &wire.Page{})
		visits(time.Minute, &wire.Fetch{Wait: true}, &wire.Page{})
		visits(time.Minute, &wire.Fetch{}, &wire.Problem{})
		if (u.get() - took).Abs() > time.Millisecond {
			t.Errorf("after receipts in %v, it is %v", took, u.get())
		}
	}
}
