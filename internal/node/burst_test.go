package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// The client posts each note by itself, and reads nothing for as long as the node takes its requests.
// The answers to all of them would be past the limit for unread replies.
func TestAClientThatReadsLateHearsEveryAnswerToABurst(t *testing.T) {
	const frames = 64
	r := newSoleRig(t, oneEach, alone)
	l := r.first(0).openWith(r.token(1))
	send := &wire.Send{Notes: []format.Note{r.note(format.GenerateKey(), 8)}}
	var written atomic.Int32
	ended := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && written.Load() < frames; written.Add(1) {
			frame := make(wire.Requests, wire.MaxPerFrame)
			for i := range frame {
				frame[i] = l.request(nil, send)
			}
			err = l.conn.Write(codec.Encode(&frame))
		}
		ended <- err
	}()
	for before := int32(-1); before != written.Load(); time.Sleep(500 * time.Millisecond) {
		before = written.Load()
	}
	answered, limited := map[uint64]bool{}, 0
	for range frames * wire.MaxPerFrame {
		reply := l.nextReply()
		var about []format.NoteID
		switch problem, failed := reply.Body.(*wire.Problem); {
		case !failed:
			for _, saved := range as[*wire.Receipts](r, reply.Body).Notes {
				about = append(about, saved.ID)
			}
		case problem.Reason == wire.RateLimited:
			about, limited = problem.Notes, limited+1
		case problem.Reason <= wire.Overloaded: // a slow machine explains these
			about = problem.Notes
		}
		if answered[reply.ID] || len(about) != 1 || about[0] != send.Notes[0].ID {
			t.Fatalf("request %d is answered twice, wrongly or not for its note: %v", reply.ID, reply.Body)
		}
		answered[reply.ID] = true
	}
	if limited == 0 {
		t.Error("the token's rate refused nothing")
	}
	r.ok(<-ended)
}
