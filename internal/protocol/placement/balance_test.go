package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

// An operator is a balancer whose shards move as soon as they are pinned.
type operator struct {
	Balancer
	planner Planner
	members map[uint32]Member
	full    map[uint32]bool // the nodes that are overloaded
	now     time.Duration
}

func newOperator(shards, nodes int) *operator {
	o := &operator{planner: Planner{Grace: DefaultGrace, Table: First(shards, nodes)}, members: map[uint32]Member{}}
	for node := range uint32(nodes) {
		o.members[node] = Member{}
	}
	o.follow()
	return o
}

func (o *operator) follow() {
	o.planner.count(o.now, o.members, emptyNode{&bench{}})
	for shard, node := range o.planner.wanted {
		o.planner.Table[shard].Node = node
	}
}

// carry has the operator work for a while, and counts how often it changed its pins.
func (o *operator) carry(work []float64, d time.Duration) (changes int) {
	for end := o.now + d; o.now < end; o.now += WeighEvery {
		spent := map[uint32][]time.Duration{}
		for shard, held := range o.planner.Table {
			node := wire.NodeOf(held.Node)
			if spent[node] == nil {
				spent[node] = make([]time.Duration, len(work))
			}
			spent[node][shard] = time.Duration(work[shard]) * time.Microsecond
		}
		for node := range o.members {
			if loads := Loads(spent[node], time.Second); loads != nil {
				o.Hear(o.now, node, loads, o.full[node])
			}
		}
		if o.Step(o.now, &o.planner) {
			changes++
		}
		o.follow()
	}
	return changes
}

// desks is the work of 60 desks, of which the one in shard hot has the most, among wallets that have a quarter of all.
func desks(hot int, all float64) []float64 {
	work := slices.Repeat([]float64{all / 4 / 1024}, 1024)
	for desk := range 60 {
		work[(hot+17*desk)%1024] += all * 3 / 4 / 3.95 / math.Pow(float64(desk+1), 1.1)
	}
	return work
}

func TestTheBusiestShardStaysAndTheOthersMakeRoom(t *testing.T) {
	for _, nodes := range []int{2, 4, 8, 16, 50} {
		for hot := 0; hot < 1024; hot += 101 {
			o, work := newOperator(1024, nodes), desks(hot, 1e6)
			home := o.planner.Table[hot].Node
			if changes := o.carry(work, time.Minute); changes > 2 {
				t.Errorf("%d nodes changed their pins %d times under a steady load", nodes, changes)
			}
			s := newScale(work, o.planner.Table.Homes())
			if s.homes[hot] != home || len(s.total) != nodes {
				t.Errorf("with %d nodes, the busiest shard went from %d to %d, and %d nodes hold shards", nodes, home, s.homes[hot], len(s.total))
			}
			for node, total := range s.total {
				if least := max(work[hot], 1e6/float64(nodes)); total > 1.17*least {
					t.Errorf("node %d of %d has %.0f, where %.0f is possible", node, nodes, total, least)
				}
			}
		}
	}
}

func TestALightOrAnEvenLoadMovesNothing(t *testing.T) {
	for name, work := range map[string][]float64{"light": desks(0, 2*leastBusy), "even": slices.Repeat([]float64{1000}, 1024)} {
		if newOperator(1024, 4).carry(work, time.Minute) > 0 {
			t.Errorf("a %s load moved shards", name)
		}
	}
}

func TestAWanderingHotDeskSoonStopsMovingShards(t *testing.T) {
	o, changes := newOperator(1024, 4), 0
	for turn := range 200 {
		work := desks(0, 1e6)
		work[turn*41%1024] += 1e6
		changes += o.carry(work, 6*time.Second)
	}
	if changes == 0 || changes > 9 {
		t.Errorf("it changed its pins %d times in 20 minutes", changes)
	}
}

func TestASilentNodeNeitherGivesNorGets(t *testing.T) {
	o := newOperator(1024, 8)
	before := o.planner.Table.Homes()
	silent := (before[0] + 1) % 8
	delete(o.members, silent)
	if o.carry(desks(0, 1e6), 10*time.Second) == 0 {
		t.Fatal("the others were not levelled")
	}
	for shard, home := range o.planner.Table.Homes() {
		if (home == silent) != (before[shard] == silent) {
			t.Fatalf("shard %d went from %d to %d", shard, before[shard], home)
		}
	}
}

func TestPinsLeaveEveryNodeAShardAndANewNodeItsShare(t *testing.T) {
	pins := new(Pins).Next([]uint32{0, 1}, make([]uint32, testShards))
	pins.List = append(pins.List, Pin{Shard: testShards}, Pin{Shard: share(0, 0, 1)[0], To: 7})
	if homes := pins.Homes(testShards, []uint32{0, 1}); !slices.Contains(homes, 1) || slices.Contains(homes, 7) {
		t.Errorf("the homes are %v", homes)
	}
	homes := pins.Homes(testShards, []uint32{0, 1, 2})
	for _, shard := range share(2, 0, 1, 2) {
		if homes[shard] != 2 {
			t.Errorf("the new node lacks shard %d", shard)
		}
	}
}

func TestAnOperatorCopiesPinsThatSuitIt(t *testing.T) {
	work, first := desks(0, 1e6), newOperator(1024, 8)
	first.carry(work, 5*time.Second)
	good := first.planner.Pins
	harmful := good.Next(good.Nodes, make([]uint32, 1024))

	alike, smaller := newOperator(1024, 8), newOperator(1024, 4)
	alike.carry(work, time.Second)
	if smaller.Copy(&smaller.planner, good) || alike.Copy(&alike.planner, harmful) {
		t.Error("it copied pins for other nodes, or that put all shards on one")
	}
	if !alike.Copy(&alike.planner, good) || alike.carry(work, time.Minute) > 0 || !slices.Equal(alike.planner.Table, first.planner.Table) {
		t.Error("operators of equal size do not place alike")
	}
}

func TestOperatorsFollowPinsOneAtATime(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.Operator, b.others = 2, map[uint8][]uint32{0: b.Table.Homes(), 1: b.Table.Homes()}
	b.after(0)
	b.after(settle)
	b.Pins.Merge(Pins{Version: 1, List: []Pin{{own[0], 0, 1}, {own[1], 0, 1}}})
	b.others[0][own[0]] = 1
	b.after(time.Millisecond)
	b.expect("before operator 1 has moved anything", moved, nil)
	b.others[1][own[0]] = 1
	b.after(time.Millisecond)
	b.expect("once both have moved a shard", moved, []format.Shard{own[0]})
	b.after(2 * turn)
	b.expect("once they have had their turns", moved, own[:2])
}

func TestAnOperatorWaitsOnlyForThoseThatHaveNotMoved(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.Operator, b.others = 2, map[uint8][]uint32{0: b.Table.Homes(), 1: b.Table.Homes()}
	b.after(0)
	b.after(settle)
	b.Pins.Merge(Pins{Version: 1, List: []Pin{{own[0], 0, 1}}})
	b.others[1][own[0]] = 1
	b.after(time.Millisecond)
	b.expect("during operator 0's turn", moved, nil)
	b.after(turn)
	b.expect("after that one turn", moved, own[:1])
}

func TestARetiringNodeWaitsForNoOtherOperator(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.Operator, b.others = 2, map[uint8][]uint32{0: b.Table.Homes(), 1: b.Table.Homes()}
	b.after(0)
	b.Pins.Merge(Pins{Version: 1})
	b.after(time.Millisecond)
	b.members[0] = Member{Retiring: true}
	b.after(time.Millisecond)
	b.after(settle)
	b.expect("once the nodes have settled", moved, own[:movesAtOnce])
}

// An emptyNode has no replica of any shard, however many there are.
type emptyNode struct{ *bench }

func (emptyNode) Shard(format.Shard) *host.Replica { return nil }

func TestANodeThatLagsFollowsPinsOnlyOnceItIsLevel(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.after(0)
	b.after(settle)
	b.lagging = true
	b.Pins.Merge(Pins{Version: 1, List: []Pin{{own[0], 0, 1}}})
	b.after(time.Minute)
	b.expect("while it lags", moved, nil)
	b.lagging = false
	b.after(time.Millisecond)
	b.expect("once it is level", moved, own[:1])
}

func TestAMoveByLoadThatHasFrozenNothingEndsWhenTroubleBegins(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.after(0)
	b.after(settle)
	b.Pins.Merge(Pins{Version: 1, List: []Pin{{own[0], 0, 1}}})
	b.after(time.Millisecond)
	optional := func(o catchup.Order) bool { return o.Optional }
	b.expect("after the pin", optional, own[:1])
	b.lagging = true
	b.after(time.Millisecond)
	b.expect("in trouble", moved, nil)
	b.lagging = false
	b.after(time.Millisecond)
	b.expect("afterwards", optional, own[:1])
}

func TestPinsFromBeforeAStartWaitForAGoodTimeToo(t *testing.T) {
	b, own := newBench(t, 1, 2), share(0, 0, 1)
	b.lagging, b.Pins = true, Pins{Version: 1, List: []Pin{{own[0], 0, 1}}}
	b.after(0)
	b.after(time.Minute)
	b.expect("while it lags", moved, nil)
	b.lagging = false
	b.after(time.Millisecond)
	b.expect("once it is level", moved, own[:1])
}

func TestAnOverloadMovesShardsOnlyIfSomeNodeHasRoom(t *testing.T) {
	o, work := newOperator(1024, 2), desks(0, 1e6)
	hot := o.planner.Table[0].Node
	o.full = map[uint32]bool{0: true, 1: true}
	if o.carry(work, time.Minute) > 0 {
		t.Fatal("it moved shards between nodes that are all full")
	}
	o.full = map[uint32]bool{hot: true}
	if o.carry(work, 10*time.Second) == 0 {
		t.Error("it did not relieve the one full node")
	}
}

func TestANodeThatLagsStillRelievesOneThatRetires(t *testing.T) {
	b := newBench(t, 1, 2)
	b.after(0)
	b.lagging, b.members[0] = true, Member{Retiring: true}
	b.after(time.Millisecond)
	b.after(settle)
	b.expect("once the nodes have settled", moved, share(0, 0, 1)[:movesAtOnce])
}

func TestTheLoadOfACatchUpMovesNothing(t *testing.T) {
	o, work := newOperator(1024, 4), desks(0, 1e6)
	for range 100 {
		o.Disregard()
		if o.carry(work, WeighEvery) > 0 {
			t.Fatal("it moved shards while a node was catching up")
		}
	}
	if o.carry(work, 10*time.Second) == 0 {
		t.Error("it moved none afterwards")
	}
}

func TestAShardOnItsWayByLoadIsDueOnceItsSourceStopsServing(t *testing.T) {
	id := share(0, 0, 1)[0]
	for name, stop := range map[string]func(*bench){
		"it freezes": func(b *bench) { b.Table[id].Current = false },
		"it dies":    func(b *bench) { delete(b.members, 0) },
	} {
		b := newBench(t, 1, 2)
		b.after(0)
		b.after(settle)
		b.Pins.Merge(Pins{Version: 1, List: []Pin{{id, 0, 1}}})
		b.after(time.Millisecond)
		b.expect("after the pin", moved, []format.Shard{id})
		if !b.ByLoad(id) || b.Due(id) {
			t.Errorf("before %s, the shard moves by load: %t, and is due: %t", name, b.ByLoad(id), b.Due(id))
		}
		stop(b)
		b.after(time.Millisecond)
		if !b.Due(id) {
			t.Errorf("after %s, the shard is not due", name)
		}
	}
}
