package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// Each move costs a term and a second copy of the pipeline, and the load only follows.
func TestAWriterDoesNotFleeFromItsOwnLoad(t *testing.T) {
	r, at, moves := newRig(t, 5, time.Minute), 0, 0
	r.grant = func(operator int) *wire.Grant {
		if operator == at {
			return &wire.Grant{Windows: wire.Widest, Disk: 300}
		}
		return &wire.Grant{Windows: wire.Widest}
	}
	for range 150 {
		if operator, _ := r.Pick(at, &Waiter{Wake: func() {}}); operator != None {
			if operator != at {
				at, moves = operator, moves+1
			}
			r.Send(at, nil, new(wire.Ping), func(*Attempt, Answer) {})
		}
		r.run(100 * time.Millisecond)
	}
	if moves != 1 {
		t.Errorf("it moved %d times in 15 s, and should have tried once", moves)
	}
}

// hops has a writer pick an operator for each of many requests, and returns how often that changed.
func (r *rig) hops(at *int, requests int) (hops int) {
	for range requests {
		if operator, _ := r.Pick(*at, &Waiter{Wake: func() {}}); operator != None {
			if operator != *at {
				*at, hops = operator, hops+1
			}
			r.Post([]format.Note{{}}, false, func(int, Verdict) {})
		}
		r.run(20 * time.Millisecond)
	}
	return hops
}

func TestAWriterStaysThroughAStallThatAllShare(t *testing.T) {
	r, at, delay := newRig(t, 5, time.Minute), 0, wire.Millis(0)
	r.grant = func(int) *wire.Grant { return &wire.Grant{Windows: wire.Widest, Peers: delay} }
	r.hops(&at, 200)
	r.operator(1).conn.alive(0) // so that its spare has told of no wait
	for range 10 {
		r.run(time.Millisecond)
		delay += 40
		if hops := r.hops(&at, 2); hops > 0 {
			t.Fatalf("it moved when every operator had a delay of %d ms", delay)
		}
	}
}

func TestNoRequestGoesToAnOperatorUntilItHasCaughtUp(t *testing.T) {
	r, at, declined := newRig(t, 5, time.Minute), 0, 0
	r.lagging = 1 << 0
	r.grant = func(operator int) *wire.Grant {
		if r.lagging.has(operator) {
			return &wire.Grant{Windows: wire.Widest}
		}
		return &wire.Grant{Windows: wire.Widest, Peers: 60}
	}
	r.reply = func(operator int, body codec.Value) codec.Value {
		if r.lagging.has(operator) {
			declined++
			return wire.Problemf(wire.NotReady, "this operator is catching up")
		}
		return saveAll(operator, body)
	}
	if hops := r.hops(&at, 1000); hops != 1 || declined != 1 {
		t.Errorf("in 20 s it moved %d times, and %d requests were declined", hops, declined)
	}
	r.lagging = 0
	r.hops(&at, 200)
	if !r.operator(0).welcome() {
		t.Error("it does not go back once the operator has caught up")
	}
}
