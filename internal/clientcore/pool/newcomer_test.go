package pool

import (
	"errors"
	"io"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestANewcomerPassesFrozenOperatorsAndKeepsOneSocket(t *testing.T) {
	// Of a receipt's 150 ms, the write itself may need 60.
	for frozen, limit := range map[set]time.Duration{0b1: 50 * time.Millisecond, 0b11: 90 * time.Millisecond} {
		r := newRig(t, 5, 5*time.Second)
		r.frozen, r.handshake = frozen, 4*time.Millisecond
		began := r.Now
		if v := r.send(); v.Err != nil || r.since(began) > limit || len(r.conns) != 1 {
			t.Errorf("with operators %b frozen: %v after %v, with %d sockets", frozen, v.Err, r.since(began), len(r.conns))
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
