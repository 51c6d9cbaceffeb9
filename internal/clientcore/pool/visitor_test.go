package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func crowded(int) *wire.Grant {
	return &wire.Grant{Windows: wire.Widest, Peers: 200, Queued: [classes]wire.Millis{200, 200, 200}}
}

func TestAVisitorWaitsOutASurgeOnOneHandshake(t *testing.T) {
	r := newRig(t, 5, 30*time.Second)
	ends := r.Now.Add(6 * time.Second)
	r.grant, r.reply = crowded, func(operator int, body codec.Value) codec.Value {
		if r.Now.Before(ends) {
			return wire.Busy(200*time.Millisecond, "busy")
		}
		return saveAll(operator, body)
	}
	if v := r.send(); v.Err != nil || len(r.sockets) != 1 {
		t.Errorf("it ended with %v, after %d dials", v.Err, len(r.sockets))
	}
}

func TestAVisitorGetsPastABusyOperatorAndAFrozenOne(t *testing.T) {
	for _, c := range []struct {
		grant           func(int) *wire.Grant
		timeout, within time.Duration
	}{
		{nil, 5 * time.Second, 3 * time.Second}, // as for a token's rate, which each node counts for itself
		{nil, 30 * time.Second, 3 * time.Second},
		{crowded, 5 * time.Second, 4 * time.Second},
		{crowded, 7 * time.Second, 6 * time.Second},
		{crowded, 30 * time.Second, 15 * time.Second},
	} {
		r := newRig(t, 5, c.timeout)
		r.frozen, r.grant, r.reply = 1<<1, c.grant, func(operator int, body codec.Value) codec.Value {
			if operator == 0 {
				return wire.Busy(200*time.Millisecond, "busy")
			}
			return saveAll(operator, body)
		}
		began := r.Now
		if v := r.send(); v.Err != nil || r.since(began) > c.within {
			t.Errorf("with a timeout of %v, it ended with %v after %v", c.timeout, v.Err, r.since(began))
		}
	}
}

func TestAVisitorSoonLeavesAnOperatorThatAils(t *testing.T) {
	r := newRig(t, 5, 30*time.Second)
	r.grant = func(operator int) *wire.Grant {
		if operator == 0 {
			return &wire.Grant{Windows: wire.Widest, Disk: 800}
		}
		return &wire.Grant{Windows: wire.Widest}
	}
	r.reply = func(operator int, body codec.Value) codec.Value {
		if operator == 0 {
			return nil
		}
		return saveAll(operator, body)
	}
	began := r.Now
	if v := r.send(); v.Err != nil || r.since(began) > 300*time.Millisecond {
		t.Errorf("it ended with %v, after %v", v.Err, r.since(began))
	}
}

func TestALongWaitForAnAnswerCostsNoPingsAndOutlastsAFreeze(t *testing.T) {
	r, pongs, answered := newRig(t, 5, 30*time.Second), 0, None
	await := func() {
		r.Call(Call{Body: &wire.Await{}}, func(_ codec.Value, operator int, _ error) { answered = operator })
	}
	empty := func(int, codec.Value) codec.Value { return &wire.Page{} }
	r.reply = empty
	await()
	r.run(10 * time.Millisecond)

	r.reply = func(int, codec.Value) codec.Value { return nil }
	r.grant = func(int) *wire.Grant { pongs++; return &wire.Grant{Windows: wire.Widest} }
	await()
	r.run(wire.AwaitFor)
	if pongs > 0 {
		t.Errorf("it pinged %d times while the operator held its wait", pongs)
	}
	r.frozen, r.reply = 1<<0, empty
	r.run(wire.AwaitFor / 2)
	if answered <= 0 {
		t.Error("it is still at the frozen operator")
	}
}

func TestAClientThatGoesOnWritingGetsASpare(t *testing.T) {
	r := newRig(t, 5, 30*time.Second)
	for range 2 * visitWrites {
		r.send()
		r.run(time.Second)
	}
	if len(r.conns) != usualSockets {
		t.Errorf("it holds %d sockets", len(r.conns))
	}
}
