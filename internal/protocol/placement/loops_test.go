package placement

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

func numbersOf(node uint32, loops int) (numbers []uint32) {
	for k := range loops {
		numbers = append(numbers, wire.LoopNumber(node, k))
	}
	return numbers
}

func TestACountOfLoopsMovesNoShardBetweenNodes(t *testing.T) {
	for loops := 1; loops <= wire.MaxLoops; loops++ {
		homes := new(Pins).Homes(256, slices.Concat(numbersOf(0, loops), numbersOf(1, 2), numbersOf(2, 4)))
		if !slices.Equal(nodesOf(homes), Spread(256, []uint32{0, 1, 2})) {
			t.Errorf("with %d loops, shards change their node", loops)
		}
		if used := len(union(homes)); used != loops+6 {
			t.Errorf("of %d loops, %d hold shards", loops+6, used)
		}
	}
}

func TestNodesWithAnyNumberSplitAlikeAndEvenly(t *testing.T) {
	const shards, loops = 64, 4
	first, drawn := First(shards, 1), new(Pins).Homes(shards, numbersOf(wire.MaxSplitNode, loops))
	first.Split(0, loops)
	var held [loops]int
	for shard, home := range first.Homes() {
		held[wire.LoopOf(home)]++
		if drawn[shard] != wire.LoopNumber(wire.MaxSplitNode, wire.LoopOf(home)) {
			t.Fatalf("shard %d is on %s, and on %s", shard, wire.LoopName(home), wire.LoopName(drawn[shard]))
		}
	}
	if held != [loops]int{16, 16, 16, 16} {
		t.Errorf("the loops hold %v shards", held)
	}
}

// newHouse returns an operator of one node, and work of which its first loop has so many times as much as each other.
func newHouse(loops int, uneven float64) (*operator, []float64) {
	o := newOperator(64, 1)
	for _, number := range numbersOf(0, loops) {
		o.members[number] = Member{}
	}
	o.follow()
	work := make([]float64, 64)
	for shard, held := range o.planner.Table {
		work[shard] = 10_000
		if held.Node == 0 {
			work[shard] *= uneven
		}
	}
	return o, work
}

func TestOnlyALastinglyUnevenLoadMovesShardsBetweenLoops(t *testing.T) {
	o, work := newHouse(4, 3)
	if changes := o.carry(work, shortestLasting-time.Second); changes > 0 {
		t.Fatal("shards moved within the first two minutes")
	}
	if changes := o.carry(work, time.Hour); changes != 1 {
		t.Errorf("the pins changed %d times in an hour of the same load", changes)
	}
	if strain := newScale(work, o.planner.wanted).worst(); strain > worthMoving {
		t.Errorf("the fullest loop still has %.2f times its share", strain)
	}

	o, work = newHouse(4, 1.2)
	if changes := o.carry(work, time.Hour); changes > 0 {
		t.Error("a load that is nearly even moved shards")
	}
}

func TestARestingLoopIsWantedForNoShard(t *testing.T) {
	o, _ := newHouse(3, 1)
	o.members[wire.LoopNumber(0, 2)] = Member{Resting: true}
	o.follow()
	if holders := o.planner.Table.Holders(); !slices.Equal(holders, numbersOf(0, 2)) {
		t.Errorf("the holders are %v", holders)
	}
}
