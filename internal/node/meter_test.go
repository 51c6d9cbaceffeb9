package node

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestQuantilesSpanNodesAndForgetThePast(t *testing.T) {
	quick, slow := newMeter(), newMeter()
	quick.ack.Observe(9)
	quick.rates()
	for range 950 {
		quick.ack.Observe(0.003)
	}
	for range 50 {
		slow.ack.Observe(0.2)
	}
	quick.read, slow.read = time.Now().Add(-time.Minute), time.Now().Add(-time.Minute)
	total, more := quick.rates(), slow.rates()
	total.add(&more)
	for quantile, want := range map[float64]float64{0.5: 3, 0.99: 200, 1: 200} {
		if got := *total.ackMillis(quantile); got < want/bucketRatio || got > want*bucketRatio {
			t.Errorf("quantile %v is %v ms, not about %v", quantile, got, want)
		}
	}
	if idle := quick.rates(); idle.ackMillis(0.5) != nil {
		t.Error("an idle node has a latency")
	}
}

// BenchmarkMetering is all that metering adds to a frame, here with one note and its receipt.
func BenchmarkMetering(b *testing.B) {
	c := &client{node: &node{process: &process{meter: newMeter()}}}
	frame := wire.Requests{{ID: 1, Body: &wire.Send{Notes: make([]format.Note, 1)}}}
	reply := wire.Reply{ID: 1, Body: &wire.Receipts{Notes: make([]wire.Saved, 1)}}
	for b.Loop() {
		c.expect(frame)
		c.count(&reply)
	}
}
