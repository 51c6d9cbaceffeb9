package meter

import (
	"testing"
	"time"
)

func TestQuantilesSpanNodesAndForgetThePast(t *testing.T) {
	quick, slow := New(), New()
	quick.ack.Observe(9)
	quick.Rates()
	for range 950 {
		quick.ack.Observe(0.003)
	}
	for range 50 {
		slow.commit.Observe(0.2)
	}
	quick.read, slow.read = time.Now().Add(-time.Minute), time.Now().Add(-time.Minute)
	total, more := quick.Rates(), slow.Rates()
	total.Add(&more)
	for quantile, want := range map[float64]float64{0.5: 3, 0.99: 200, 1: 200} {
		if got := *total.AckMillis(quantile); got < want/bucketRatio || got > want*bucketRatio {
			t.Errorf("quantile %v is %v ms, not about %v", quantile, got, want)
		}
	}
	if idle := quick.Rates(); idle.AckMillis(0.5) != nil {
		t.Error("an idle node has a latency")
	}
}
