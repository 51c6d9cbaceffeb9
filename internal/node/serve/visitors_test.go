package serve

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

func TestTheUsualTimeFollowsOnlyWhatIsServedAndNotHeld(t *testing.T) {
	var u usual
	visits := func(took time.Duration, request, reply codec.Value) {
		for range 500 {
			s, now := new(sample), time.Second
			s.offer(&wire.Request{ID: 1, Body: request}, now)
			s.settle(&wire.Reply{ID: 1, Body: reply}, now+took, &u)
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

func TestADoorShutsOnlyOnTheKindThatFewerVisitsWouldHelp(t *testing.T) {
	tokenAt := func(now time.Duration) format.TokenID { return format.TokenID{byte(now / time.Millisecond)} }
	declines := func(reason wire.Reason, notes int, spare bool) func(*visitors, time.Duration) {
		problem := &wire.Problem{Reason: reason, Notes: make([]format.NoteID, notes)}
		return func(v *visitors, now time.Duration) {
			v.declined(tokenAt(now), problem, now, func() bool { return spare })
		}
	}
	waits := func(body codec.Value) func(*visitors, time.Duration) {
		return func(v *visitors, now time.Duration) { v.admitted(tokenAt(now), body, admit.LongWait, now) }
	}
	for name, test := range map[string]struct {
		fate             func(*visitors, time.Duration)
		readers, writers bool
	}{
		"reads are refused":           {declines(wire.Overloaded, 0, true), true, false},
		"notes are refused":           {declines(wire.Overloaded, 1, true), false, true},
		"reads wait long":             {waits(&wire.Fetch{}), true, false},
		"notes wait long":             {waits(&wire.Send{}), false, true},
		"a full node finds no peers":  {declines(wire.NoMajority, 1, false), false, true},
		"an idle node finds no peers": {declines(wire.NoMajority, 1, true), false, false},
		"one teller is behind":        {declines(wire.Behind, 1, false), false, false},
		"one token is past its rate":  {declines(wire.RateLimited, 1, false), false, false},
	} {
		v, readers, writers := new(visitors), false, false
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			test.fate(v, now)
			readers, writers = v.throttle(false).Sheds(now) || readers, v.throttle(true).Sheds(now) || writers
		}
		if readers != test.readers || writers != test.writers {
			t.Errorf("if %s, it turns away readers: %v, and writers: %v", name, readers, writers)
		}
	}
}
