package loop

import (
	"testing"
	"time"
)

func TestRestGrowsInACrowdAndEndsAfterIt(t *testing.T) {
	var rest time.Duration
	for range 20 {
		rest = nextRest(rest, mostRest, true)
	}
	if rest != mostRest {
		t.Fatalf("the rest in a crowd is %v, want %v", rest, mostRest)
	}
	for range 50 {
		rest = nextRest(rest, mostRest, false)
	}
	if rest != 0 {
		t.Fatalf("the rest is still %v", rest)
	}
}

func TestASmallOperatorNeverRests(t *testing.T) {
	var p throttle
	p.rest.Store(int64(mostRest))
	p.adapt(8)
	if p.rest.Load() != 0 {
		t.Fatal("one of 8 nodes rests")
	}
}
