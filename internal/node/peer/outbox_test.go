package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// unopened returns peers that never dial, so all that is sent stays queued.
func unopened(t *testing.T, queueBytes int64) (*Peers, *link) {
	net, err := format.NewNetwork("test", 1, []format.Operator{{}})
	if err != nil {
		t.Fatal(err)
	}
	p := New(t.Context(), Config{Network: net, QueueBytes: queueBytes})
	l := &link{peers: p}
	p.links[route{}] = l
	return p, l
}

func appendOf(clock uint64, bytes int) *wire.Envelope {
	run := format.Run{Notes: []format.Note{{Sealed: make([]byte, bytes)}}}
	return &wire.Envelope{Clock: clock, Messages: []wire.Message{{Body: &wire.Append{Runs: []format.Run{run}}}}}
}

func TestNoticesOvertakeAFullQueueThatKeepsItsOrder(t *testing.T) {
	p, l := unopened(t, 1<<20)
	for clock := range uint64(10) {
		p.Send(0, wire.NodeID{}, appendOf(clock, 256<<10))
	}
	p.Notify(wire.NodeID{}, TopicHealth, nil)
	if _, notice := l.next().envelope.Messages[0].Body.(*wire.Notice); !notice {
		t.Fatal("the notice waited")
	}
	for clock := range uint64(4) {
		if e := l.next().envelope; e.Clock != clock {
			t.Fatalf("envelope %d came in place of %d", e.Clock, clock)
		}
	}
	if l.next().envelope != nil || l.bytes != 0 {
		t.Error("the queue passed its limit")
	}
}

func TestMailWaitsLongerForASlowPeerThanForADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, l := unopened(t, maxQueued)
		p.Send(0, wire.NodeID{}, appendOf(1, 8))
		time.Sleep(2 * staleWhenDown)
		if !l.expire() {
			t.Error("a slow peer's mail was dropped")
		}
		l.failing = true
		if l.expire() {
			t.Error("a dead peer's mail was kept")
		}
	})
}
