package wire

import (
	"math"
	"testing"
)

func TestALoopsNumberTellsItsNodeAndItsPlace(t *testing.T) {
	for _, node := range []uint32{0, 1, 199, 1_000_000, MaxSplitNode} {
		for k := range MaxLoops {
			if number := LoopNumber(node, k); NodeOf(number) != node || LoopOf(number) != k {
				t.Errorf("loop %d of node %d reads as %s", k, node, LoopName(number))
			}
		}
	}
	for _, whole := range []uint32{2_000_000_000, 1 << 31, math.MaxUint32 - 255, math.MaxUint32} { // the last stand for seeds
		if NodeOf(whole) != whole || LoopOf(whole) != 0 {
			t.Errorf("node %d reads as %s", whole, LoopName(whole))
		}
	}
}
