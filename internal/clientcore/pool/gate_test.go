package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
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

func TestABulkSendersBacklogOverflowsToAnOperatorWithRoom(t *testing.T) {
	for window, overflows := range map[uint32]bool{batchNotes: true, 8: false} {
		p := newRig(t, 2, time.Minute)
		p.Tidy()
		full, spare := p.conns[0], p.conns[1]
		full.Opened()
		spare.Opened()
		grant := new(wire.Grant)
		grant.Windows[notesClass] = window
		full.Heard(wire.Reply{Body: grant}, nil)
		for range 3 {
			p.Post(make([]format.Note, window), false, func(int, Verdict) {})
		}
		p.Step()
		early := len(p.sockets[spare].requests)
		p.Now = p.Now.Add(retry.Noticeable)
		full.Heard(wire.Reply{Body: grant}, nil)
		p.Step()
		if sent := spare.load[notesClass]; early > 0 || (sent > 0) != overflows {
			t.Errorf("with a window of %d the spare got %d requests at once, and %d notes later", window, early, sent)
		}
	}
}
