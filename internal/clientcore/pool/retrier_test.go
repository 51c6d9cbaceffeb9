package pool

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

type silentSocket struct{}

func (silentSocket) Write(uint64, *format.Key, codec.Value) {}
func (silentSocket) Close()                                 {}

func TestAClientBlamesASilentOperatorUnlessItsOwnDelayExplainsThat(t *testing.T) {
	for stepEvery, want := range map[time.Duration]error{time.Millisecond: ErrUnreachable, 300 * time.Millisecond: ErrUnreachable, time.Second: ErrBusy} {
		network, err := format.NewNetwork("test", 1, []format.Operator{{Name: "a", Key: format.GenerateKey().Address(), Seeds: []string{"a:1"}}})
		if err != nil {
			t.Fatal(err)
		}
		config := Config{Network: network, Operators: []int{0}, Timeout: 2 * time.Second}
		p := New(config, rand.New(rand.NewPCG(1, 1)), func(*Conn) Socket { return silentSocket{} })
		p.Now = time.Unix(1, 0)
		var got error
		p.Post([]format.Note{{}}, false, func(_ int, v Verdict) { got = v.Err })
		p.conns[0].Opened()
		for p.Step(); got == nil; p.Step() {
			p.Now = p.Now.Add(stepEvery)
		}
		if !errors.Is(got, want) {
			t.Errorf("with a step every %v, got %v", stepEvery, got)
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
		"an outage after a save":      {[]codec.Value{saved, notReady}, ErrUnreachable},
	} {
		network, err := format.NewNetwork("test", 1, []format.Operator{{Name: "a", Key: format.GenerateKey().Address(), Seeds: []string{"a:1"}}})
		if err != nil {
			t.Fatal(err)
		}
		var socket keepingSocket
		config := Config{Network: network, Operators: []int{0}, Timeout: 4 * time.Second}
		p := New(config, rand.New(rand.NewPCG(1, 1)), func(*Conn) Socket { return &socket })
		p.Now = time.Unix(1, 0)
		p.Tidy()
		conn := p.conns[0]
		conn.Opened()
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
		if !errors.Is(got, test.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
