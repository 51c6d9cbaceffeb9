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

type strain struct{ spare, pressed bool }

func (s strain) Spare() bool   { return s.spare }
func (s strain) Pressed() bool { return s.pressed }

func TestADoorShutsOnlyOnTheKindThatFewerVisitsWouldHelp(t *testing.T) {
	type fate func(*visitors, format.TokenID, time.Duration)
	declines := func(reason wire.Reason, notes int) fate {
		problem := &wire.Problem{Reason: reason, Notes: make([]format.NoteID, notes)}
		return func(v *visitors, token format.TokenID, now time.Duration) { v.declined(token, problem, now) }
	}
	admits := func(body codec.Value, waited time.Duration) fate {
		return func(v *visitors, token format.TokenID, now time.Duration) { v.admitted(token, body, waited, now) }
	}
	idle, pressed, full := strain{spare: true}, strain{true, true}, strain{pressed: true}
	for name, test := range map[string]struct {
		strain
		fate
		readers, writers bool
	}{
		"reads are refused":           {idle, declines(wire.Overloaded, 0), true, false},
		"notes are refused":           {idle, declines(wire.Overloaded, 1), false, true},
		"reads wait long":             {idle, admits(&wire.Fetch{}, admit.LongWait), true, false},
		"notes wait long":             {idle, admits(&wire.Send{}, admit.LongWait), false, true},
		"reads meet no queue":         {idle, admits(&wire.Fetch{}, 0), false, false},
		"reads meet the peers' queue": {pressed, admits(&wire.Fetch{}, 0), true, false},
		"notes meet the peers' queue": {pressed, admits(&wire.Send{}, 0), false, false},
		"a full node finds no peers":  {full, declines(wire.NoMajority, 1), false, true},
		"an idle node finds no peers": {idle, declines(wire.NoMajority, 1), false, false},
		"a teller is behind":          {idle, declines(wire.Behind, 1), false, false},
		"queues hold a teller up":     {pressed, declines(wire.Behind, 1), false, true},
		"tokens are past their rates": {full, declines(wire.RateLimited, 1), false, false},
	} {
		v, readers, writers := &visitors{node: test.strain}, false, false
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			test.fate(v, format.TokenID{byte(now / time.Millisecond)}, now)
			readers, writers = v.throttle(false).Sheds(now) || readers, v.throttle(true).Sheds(now) || writers
		}
		if readers != test.readers || writers != test.writers {
			t.Errorf("if %s, it turns away readers: %v, and writers: %v", name, readers, writers)
		}
	}
}
