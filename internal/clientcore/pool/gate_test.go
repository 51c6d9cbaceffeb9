package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestABacklogDoesNotFloodTheNextOperator(t *testing.T) {
	p := newRig(t, 2, time.Minute)
	p.Tidy()
	busy, next := p.conns[0], p.conns[1]
	busy.Opened()
	next.Opened()
	post := func() { p.Post([]format.Note{{}}, false, func(int, Verdict) {}) }

	post()
	busy.Heard(wire.Reply{ID: p.sockets[busy].requests[0].ID, Body: wire.Busy(time.Second, "busy")}, nil)
	for range 1000 {
		post()
	}
	p.Step()
	busy.Closed(errSilent)
	p.Step()

	if sent := len(p.sockets[next].requests); sent != 1 {
		t.Errorf("the next operator got %d requests before it had answered one, want 1", sent)
	}
}
