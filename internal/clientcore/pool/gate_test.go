package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A keepingSocket keeps the requests that are written to it.
type keepingSocket struct{ requests []wire.Request }

func (s *keepingSocket) Write(id uint64, _ *format.Key, body codec.Value) {
	s.requests = append(s.requests, wire.Request{ID: id, Body: body})
}

func (*keepingSocket) Held() time.Time { return time.Time{} }
func (*keepingSocket) Close()          {}

func TestABacklogDoesNotFloodTheNextOperator(t *testing.T) {
	network, err := format.NewNetwork("test", 1, []format.Operator{
		{Name: "a", Key: format.GenerateKey().Address(), Seeds: []string{"a:1"}},
		{Name: "b", Key: format.GenerateKey().Address(), Seeds: []string{"b:1"}},
	})
	if err != nil {
		t.Fatal(err)
	}
	var sockets [2]keepingSocket
	config := Config{Network: network, Operators: []int{0, 1}, Timeout: time.Minute}
	p := New(config, rand.New(rand.NewPCG(1, 1)), func(c *Conn) Socket { return &sockets[c.Operator] })
	p.Now = time.Unix(1, 0)
	p.Tidy()
	busy, next := p.conns[0], p.conns[1]
	busy.Opened()
	next.Opened()
	post := func() { p.Post([]format.Note{{}}, false, func(int, Verdict) {}) }

	post()
	busy.Heard(wire.Reply{ID: sockets[0].requests[0].ID, Body: wire.Busy(time.Second, "busy")}, nil)
	for range 1000 {
		post()
	}
	p.Step()
	busy.Closed(errSilent)
	p.Step()

	if sent := len(sockets[1].requests); sent != 1 {
		t.Errorf("the next operator got %d requests before it had answered one, want 1", sent)
	}
}
