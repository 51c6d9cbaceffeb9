package pool

import (
	"errors"
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestANewcomerPassesLostOperatorsAndKeepsOneSocket(t *testing.T) {
	// Of a receipt's 150 ms, the write itself may need 60.
	const one, two = 50 * time.Millisecond, 90 * time.Millisecond
	for lost, limit := range map[[2]set]time.Duration{{0b1, 0}: one, {0, 0b1}: one, {0b11, 0}: two, {0b1, 0b10}: two, {0, 0b11}: two} {
		r := newRig(t, 5, 5*time.Second)
		r.frozen, r.off, r.handshake = lost[0], lost[1], 4*time.Millisecond
		began := r.Now
		if v := r.send(); v.Err != nil || r.since(began) > limit || len(r.conns) != 1 {
			t.Errorf("with operators %b frozen and off: %v after %v, with %d sockets", lost, v.Err, r.since(began), len(r.conns))
		}
	}
}

func TestANewcomerDialsOnceForASlowHandshake(t *testing.T) {
	r := newRig(t, 5, 5*time.Second)
	r.slower = map[int]time.Duration{0: 33 * time.Millisecond}
	if v := r.send(); v.Err != nil || len(r.sockets) != 1 {
		t.Errorf("%v after %d dials", v.Err, len(r.sockets))
	}
}

func TestANewcomerDropsNoHandshakeWhenAllAreSlow(t *testing.T) {
	for slow, dials := range map[time.Duration]int{500 * time.Millisecond: 3, 2 * time.Second: 5, 4 * time.Second: 5} {
		r := newRig(t, 5, 5*time.Second)
		r.frozen, r.slower = 0b11, map[int]time.Duration{2: slow, 3: slow, 4: slow}
		began := r.Now
		if v := r.send(); v.Err != nil || len(r.sockets) > dials || r.since(began) > slow+200*time.Millisecond {
			t.Errorf("with handshakes of %v: %v after %d dials and %v", slow, v.Err, len(r.sockets), r.since(began))
		}
	}
}

func TestANewcomerGetsPastAllButOneDoorHanging(t *testing.T) {
	for _, sockets := range []int{0, 3} {
		r := newRig(t, 5, 5*time.Second)
		r.frozen, r.Sockets = 0b1111, sockets
		if v := r.send(); v.Err != nil {
			t.Errorf("with a limit of %d sockets: %v", sockets, v.Err)
		}
	}
}

func TestANewcomerOnALongLineBeginsOneHandshake(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 150 * time.Millisecond} {
		r := newRig(t, 5, 5*time.Second)
		r.handshake = 4 * roundTrip // of which the rig takes a quarter to reach the machine
		r.slower = map[int]time.Duration{0: -2 * roundTrip}
		v, reached := r.send(), 0
		for c := range r.sockets {
			if c.roundTrip != 0 {
				reached++
			}
		}
		if v.Err != nil || reached != 1 {
			t.Errorf("%v away: %v after %d handshakes", roundTrip, v.Err, reached)
		}
	}
}

func TestANewcomerThatIsShortOfCPUDoesNotBlameTheNode(t *testing.T) {
	r := newRig(t, 5, 5*time.Second)
	r.slower = map[int]time.Duration{0: 220 * time.Millisecond}
	dialsOnceWhileHeld(t, r)

	unreached := newRig(t, 5, 5*time.Second)
	unreached.handshake = 4 * 220 * time.Millisecond // of which the rig takes a quarter to reach the machine
	dialsOnceWhileHeld(t, unreached)
}

// A wakingSocket's goroutine gets its turn between two of the pool's looks at it.
type wakingSocket struct {
	Socket
	pool  *Pool
	looks int // before that
}

func (s *wakingSocket) Held() time.Time {
	s.looks--
	if s.looks >= 0 {
		return time.Time{}
	}
	return s.pool.Now
}

func TestADialMayStopHangingJustAsItsSocketIsWanted(t *testing.T) {
	for looks := range 40 {
		r := newRig(t, 5, 5*time.Second)
		r.frozen, r.Sockets = 0b1, 1
		r.Post([]format.Note{{}}, false, func(int, Verdict) {})
		r.conns[0].socket = &wakingSocket{r.conns[0].socket, r.Pool, looks}
		r.run(100 * time.Millisecond)
		if r.most != 1 {
			t.Errorf("after %d looks, it held %d sockets", looks, r.most)
		}
	}
}

func dialsOnceWhileHeld(t *testing.T, r *rig) {
	t.Helper()
	r.Post([]format.Note{{}}, false, func(int, Verdict) {})
	for range 200 {
		r.sockets[r.conns[0]].held = r.Now
		r.run(time.Millisecond)
	}
	r.run(100 * time.Millisecond)
	if len(r.sockets) != 1 {
		t.Errorf("it made %d dials", len(r.sockets))
	}
}

func TestARequestBehindTheHelloIsRefusedOnlyOnTheNodesWord(t *testing.T) {
	denied := wire.Problemf(wire.Denied, "revoked")
	dismiss := func(c *Conn) { c.Heard(wire.Reply{Body: denied}, nil) }
	for name, test := range map[string]struct {
		end   func(*Conn)
		doubt bool
	}{
		"dismissed":                {dismiss, false},
		"cut off":                  {func(c *Conn) { c.Closed(io.EOF) }, true},
		"welcomed, then dismissed": {func(c *Conn) { c.Heard(wire.Reply{Body: &wire.Welcome{}}, nil); dismiss(c) }, true},
	} {
		r := newRig(t, 5, 5*time.Second)
		var verdict *Verdict
		r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { verdict = &v })
		first := r.conns[0]
		early := first.OpenEarly()
		r.Step()
		if !early || len(r.sockets[first].requests) != 1 {
			t.Fatalf("%s: the note waited for the welcome", name)
		}
		test.end(first)
		for r.Step(); verdict == nil; r.Step() {
			if c := r.conns[0]; c.OpenEarly() {
				t.Fatalf("%s: a second connection opened early", name)
			} else {
				c.Closed(denied)
			}
		}
		if verdict.Doubt != test.doubt || !errors.Is(verdict.Err, denied) {
			t.Errorf("%s: in doubt is %v, for: %v", name, verdict.Doubt, verdict.Err)
		}
	}
}

func TestAWriteInAnOutageIsRefusedThoughAStartingNodeHoldsItsHello(t *testing.T) {
	r := newRig(t, 5, 3*time.Second)
	r.reply = func(int, codec.Value) codec.Value { return wire.Problemf(wire.NoMajority, "two vote") }
	r.off = 0b110
	var verdict *Verdict
	r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { verdict = &v })
	if !r.conns[0].OpenEarly() {
		t.Fatal("the note waited for the welcome")
	}
	r.frozen = 0b1
	r.run(wire.DeclineAfter)
	r.frozen = 0
	for verdict == nil {
		r.run(time.Millisecond)
	}
	if verdict.Doubt || verdict.Err == nil {
		t.Errorf("in doubt is %v, for: %v", verdict.Doubt, verdict.Err)
	}
}
