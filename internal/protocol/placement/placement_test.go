package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func numbers(count int) (nodes []uint32) {
	for i := range uint32(count) {
		nodes = append(nodes, i)
	}
	return nodes
}

func TestLoadIsBounded(t *testing.T) {
	for _, shards := range []int{1, 16, 1024} {
		for count := 1; count <= 200; count++ {
			load := make([]int, count)
			for _, home := range Spread(shards, numbers(count)) {
				load[home]++
			}
			if most := slices.Max(load); float64(most) >= 1.125*float64(shards)/float64(count)+1 {
				t.Errorf("one of %d nodes has %d of %d shards", count, most, shards)
			}
		}
	}
}

func TestOneMoreNodeMovesLittle(t *testing.T) {
	const shards = 1024
	before := Spread(shards, numbers(1))
	for count := 2; count <= 200; count++ {
		after, moved := Spread(shards, numbers(count)), 0
		for shard := range after {
			if after[shard] != before[shard] {
				moved++
			}
		}
		before = after
		if moved > shards/count+shards/8 {
			t.Errorf("node %d moves %d shards", count, moved)
		}
	}
}

// Nodes of every release must agree, in whatever order they met.
func TestSpreadNeverChanges(t *testing.T) {
	want := []uint32{0, 0, 0, 7, 0, 7, 2, 7, 0, 7, 7, 2}
	if got := Spread(len(want), []uint32{7, 0, 2}); !slices.Equal(got, want) {
		t.Errorf("got %#v", got)
	}
}

func TestMergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var news Holdings
		for range 12 { // shard 3 is not in the table
			news = append(news, Holding{format.Shard(random.IntN(4)), format.Epoch(1 + random.IntN(3)), random.Uint32N(3), random.IntN(2) == 0})
		}
		one, other := NewTable(3), NewTable(3)
		taken := one.Merge(news)
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		other.Merge(news)
		if !slices.Equal(one, other) {
			t.Fatalf("%v gave both %v and %v", news, one, other)
		}
		if again := one.Merge(news); len(again) > 0 {
			t.Fatalf("%v would be gossiped for ever", again)
		}
		listener := NewTable(3)
		listener.Merge(taken)
		if !slices.Equal(listener, one) {
			t.Fatalf("passing on %v does not give %v", taken, one)
		}
	}
}
