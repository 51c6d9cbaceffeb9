package pool

import (
	"errors"
	"math"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A heldSocket belongs to a process that reads nothing while it is starved.
type heldSocket struct {
	keepingSocket
	pool    *Pool
	starved bool
}

func (s *heldSocket) Held() time.Time {
	if s.starved {
		return s.pool.Now
	}
	return time.Time{}
}

func TestAClientBlamesASilentOperatorUnlessItsOwnDelayExplainsThat(t *testing.T) {
	for starved, want := range map[bool]error{false: ErrUnreachable, true: ErrBusy} {
		p := newRig(t, 5, 2*time.Second).Pool
		p.dial = func(*Conn) Socket { return &heldSocket{pool: p, starved: starved} }
		var got error
		p.Post([]format.Note{{}}, false, func(_ int, v Verdict) { got = v.Err })
		conn := p.conns[0]
		conn.Opened()
		for p.Step(); got == nil; p.Step() {
			p.Now = p.Now.Add(time.Millisecond)
		}
		if !errors.Is(got, want) || conn.mute == starved {
			t.Errorf("starved %v: got %v, and the node is taken for silent: %v", starved, got, conn.mute)
		}
	}
}

// The last notes of a burst time out in a quiet spell: the queue that held them up showed itself only earlier.
func TestATimeoutIsJudgedByAllThatHappenedWhileItWaited(t *testing.T) {
	var (
		busy     = wire.Busy(time.Millisecond, "busy")
		saved    = &wire.Receipts{}
		notReady = wire.Problemf(wire.NotReady, "waiting for the disk")
	)
	for name, test := range map[string]struct {
		others []codec.Value // the answers to other notes, just after this one was sent
		want   error
	}{
		"nothing moved":               {nil, ErrUnreachable},
		"another was told to wait":    {[]codec.Value{busy}, ErrBusy},
		"another was saved":           {[]codec.Value{saved}, ErrBusy},
		"a save after a short outage": {[]codec.Value{notReady, saved}, ErrBusy},
		"an outage after a save":      {[]codec.Value{saved, notReady}, notReady},
		"a doubt after a save":        {[]codec.Value{saved, wire.Problemf(wire.InDoubt, "late")}, ErrBusy},
	} {
		p := newRig(t, 1, 4*time.Second)
		p.Tidy()
		conn := p.conns[0]
		conn.Opened()
		socket := p.sockets[conn]
		var got error
		p.Post([]format.Note{{}}, false, func(_ int, v Verdict) { got = v.Err })
		step := func() {
			p.Now = p.Now.Add(10 * time.Millisecond)
			conn.Heard(wire.Reply{ID: math.MaxUint64, Body: &wire.Pong{Voting: true}}, nil)
			p.Step()
		}
		for _, answer := range test.others {
			step()
			p.Send(0, nil, &wire.Send{Notes: []format.Note{{}}}, func(*Attempt, Answer) {})
			conn.Heard(wire.Reply{ID: socket.requests[len(socket.requests)-1].ID, Body: answer}, nil)
		}
		for got == nil {
			step()
		}
		if !errors.Is(got, test.want) || errors.Is(got, ErrBusy) != (test.want == ErrBusy) || errors.Is(got, ErrUnreachable) != (test.want == ErrUnreachable) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
