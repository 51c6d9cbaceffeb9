package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A keepingSocket keeps the requests that are written to it.
type keepingSocket struct {
	requests []wire.Request
	held     time.Time
}

func (s *keepingSocket) Write(id uint64, _ *format.Key, body codec.Value) {
	s.requests = append(s.requests, wire.Request{ID: id, Body: body})
}

func (s *keepingSocket) Held() time.Time { return s.held }
func (*keepingSocket) Close()            {}

// A rig runs a pool by hand, against operators that answer whatever reply returns.
type rig struct {
	*Pool
	sockets   map[*Conn]*keepingSocket
	handshake time.Duration
	slower    map[int]time.Duration // added to an operator's handshake, once its machine is reached
	reaching  time.Duration         // before a dial's first step can succeed, as while only UDP is tried and is dropped
	declining time.Duration         // that a Problem takes
	pastProxy time.Duration         // that each reply takes, on a line whose first hop accepts connections at once
	frozen    set
	lagging   set                                              // whose pongs say that they do not serve
	unready   set                                              // whose doors say that they are catching up
	off       set                                              // whose machines answer nothing
	reply     func(operator int, body codec.Value) codec.Value // nil for no answer
	grant     func(operator int) *wire.Grant                   // sent ahead of replies, if set
	most      int                                              // sockets held at once
}

func newRig(t *testing.T, operators int, timeout time.Duration) *rig {
	config := Config{Timeout: timeout}
	var cards []format.Operator
	for i := range operators {
		cards = append(cards, format.Operator{Name: fmt.Sprint("o", i), Key: format.GenerateKey().Address(), Seeds: []string{fmt.Sprint("o:", i+1)}})
		config.Operators = append(config.Operators, i)
	}
	var err error
	config.Network, err = format.NewNetwork("test", 1, cards)
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{sockets: map[*Conn]*keepingSocket{}, reply: saveAll}
	r.Pool = New(config, rand.New(rand.NewPCG(1, 1)), func(c *Conn) Socket {
		r.sockets[c], r.most = new(keepingSocket), max(r.most, len(r.conns))
		return r.sockets[c]
	})
	r.Now = time.Unix(1, 0)
	return r
}

func saveAll(_ int, body codec.Value) codec.Value {
	receipts := new(wire.Receipts)
	for _, note := range body.(*wire.Send).Notes {
		receipts.Notes = append(receipts.Notes, wire.Saved{ID: note.ID})
	}
	return receipts
}

// run lets this much time pass.
func (r *rig) run(d time.Duration) {
	for end := r.Now.Add(d); r.Now.Before(end); r.Step() {
		r.Now = r.Now.Add(time.Millisecond)
		for _, c := range slices.Clone(r.conns) {
			r.serve(c)
		}
	}
}

func (r *rig) serve(c *Conn) {
	if r.off.has(c.Operator) || c.roundTrip == 0 && r.since(c.began) < r.reaching {
		return
	}
	if c.roundTrip == 0 && r.unready.has(c.Operator) && c.PassOver() {
		return
	}
	if c.owner.dialing == c && (r.since(c.began) >= r.handshake/4 || r.pastProxy > 0) {
		if r.reaching > 0 {
			c.BeganAgain(0)
		}
		c.Reached()
	}
	if r.frozen.has(c.Operator) {
		return
	}
	if c.owner.dialing == c && r.since(c.began) >= r.handshake+r.slower[c.Operator] {
		if !c.OpenEarly() {
			c.Opened()
		}
	}
	if c.early {
		c.Heard(wire.Reply{Body: &wire.Welcome{}}, nil)
	}
	requests := r.sockets[c].requests
	r.sockets[c].requests = nil
	for _, request := range requests {
		var body codec.Value = &wire.Pong{Voting: !r.lagging.has(c.Operator)}
		if _, ping := request.Body.(*wire.Ping); !ping {
			body = r.reply(c.Operator, request.Body)
		}
		if body != nil && r.grant != nil {
			c.Heard(wire.Reply{Body: r.grant(c.Operator)}, nil)
		}
		answer := func() { c.Heard(wire.Reply{ID: request.ID, Body: body}, nil) }
		if _, declined := body.(*wire.Problem); declined && r.declining > 0 {
			r.after(r.declining, &timer{fire: answer})
		} else if body != nil && r.pastProxy > 0 {
			r.after(r.pastProxy, &timer{fire: answer})
		} else if body != nil {
			answer()
		}
	}
}

// send posts one note, and runs until its verdict.
func (r *rig) send() Verdict {
	var verdict *Verdict
	r.Post([]format.Note{{}}, false, func(_ int, v Verdict) { verdict = &v })
	for verdict == nil {
		r.run(time.Millisecond)
	}
	return *verdict
}
