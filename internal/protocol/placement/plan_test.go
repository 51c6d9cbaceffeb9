package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

const testShards = 64

// A bench is one planner, over replicas that only record their orders.
type bench struct {
	lagging bool
	*testing.T
	Planner
	now     time.Duration
	members map[uint32]Member
	shards  [testShards]*host.Replica
	orders  [testShards]catchup.Order
	others  map[uint8][]uint32 // other operators' homes

	words    map[uint32]host.Word // of the siblings, on every shard
	prospect catchup.Prospect
	company  catchup.Company
	asked    []uint32
}

func (b *bench) Shard(id format.Shard) *host.Replica    { return b.shards[id] }
func (b *bench) Place(id format.Shard, o catchup.Order) { b.orders[id] = o }
func (b *bench) Erase(id format.Shard)                  { b.shards[id] = nil }

func (b *bench) Home(operator uint8, id format.Shard) uint32 { return b.others[operator][id] }

func (b *bench) Word(node uint32, _ format.Shard) host.Word {
	b.asked = append(b.asked, node)
	return b.words[node]
}

func (b *bench) Prospect(format.Shard) catchup.Prospect { return b.prospect }
func (b *bench) Company(format.Shard) catchup.Company   { return b.company }
func (b *bench) LastSpoken(format.Shard) format.Epoch   { return 0 }
func (b *bench) MayPause() bool                         { return !b.lagging }

func (b *bench) Outrank(id format.Shard, epoch format.Epoch) {
	b.shards[id].LearnEpoch(0, epoch)
}

func (b *bench) becomeCurrent(id format.Shard, epoch format.Epoch) {
	s := replica.New(&replica.Node{
		Rand: rand.New(rand.NewPCG(1, 1)), Save: func(*host.Replica) {},
		AfterSync: func(then func()) { then() }, OnEpoch: func(*host.Replica, uint8) {},
	}, id, 1)
	s.LearnEpoch(0, epoch)
	s.Inherit(epoch-1, wire.Current, wire.Lineage{})
	b.shards[id] = s
}

// newBench returns node self of an operator that was founded with some nodes, all alive.
func newBench(t *testing.T, self uint32, founders int) *bench {
	b := &bench{T: t, Planner: Planner{Self: self, Grace: DefaultGrace, Table: First(testShards, founders)}, members: map[uint32]Member{self: {}}}
	b.words, b.prospect = map[uint32]host.Word{}, catchup.Served
	for _, held := range b.Table {
		b.members[held.Node] = (Member{})
		if held.Node == self {
			b.becomeCurrent(held.Shard, held.Epoch)
		}
	}
	return b
}

func (b *bench) after(d time.Duration) Holdings {
	b.now += d
	return b.Step(b.now, b.members, b)
}

// watch steps through a span of time.
func (b *bench) watch(span time.Duration) {
	for ; span > 0; span -= longestStep {
		b.after(min(span, longestStep))
	}
}

func (b *bench) ordered(matches func(catchup.Order) bool) (shards []format.Shard) {
	for id, order := range b.orders {
		if order.Hold && matches(order) {
			shards = append(shards, format.Shard(id))
		}
	}
	return shards
}

func held(catchup.Order) bool       { return true }
func moved(o catchup.Order) bool    { return o.From != nil }
func replaced(o catchup.Order) bool { return o.Replaces }

func (b *bench) expect(when string, matches func(catchup.Order) bool, want []format.Shard) {
	b.Helper()
	if got := b.ordered(matches); !slices.Equal(got, want) {
		b.Fatalf("%s: the orders are for %v, want %v", when, got, want)
	}
}

func share(node uint32, nodes ...uint32) (shards []format.Shard) {
	for id, home := range Spread(testShards, nodes) {
		if home == node {
			shards = append(shards, format.Shard(id))
		}
	}
	return shards
}

func TestANewNodeTakesItsShareAFewAtATime(t *testing.T) {
	b, want := newBench(t, 1, 1), share(1, 0, 1)
	b.after(0)
	b.after(settle - 1)
	b.expect("before the nodes have settled", held, nil)
	b.after(1)
	for batch := range slices.Chunk(want, movesAtOnce) {
		b.expect("moving", moved, batch)
		if news := b.after(time.Second); len(news) > 0 {
			t.Fatalf("it announced %v before it had them", news)
		}
		for _, id := range batch {
			b.becomeCurrent(id, format.FirstEpoch+1)
		}
		if news := b.after(time.Second); len(news) != len(batch) || news[0] != (Holding{batch[0], format.FirstEpoch + 1, 1, true}) {
			t.Fatalf("it announced %v", news)
		}
	}
	b.expect("afterwards", held, want)
	b.expect("afterwards", moved, nil)
}

func TestAMoveWaitsWhileItsSourceCatchesUp(t *testing.T) {
	b := newBench(t, 1, 1)
	b.after(0)
	b.after(settle)
	id := b.ordered(moved)[0]
	b.Table.Merge(Holdings{{id, format.FirstEpoch + 1, 0, false}})
	b.after(time.Second)
	if b.orders[id].Hold {
		t.Fatal("it goes on freezing a source that has lost its disk")
	}
}

func TestARetiringNodeKeepsEachShardUntilItsHeirIsCurrent(t *testing.T) {
	b, own := newBench(t, 0, 2), share(0, 0, 1)
	b.members[0] = Member{Retiring: true}
	b.after(0)
	b.after(time.Hour)
	b.expect("with no heir", held, own)
	claim := Holding{own[0], format.FirstEpoch + 1, 1, false}
	b.Table.Merge(Holdings{claim})
	b.after(time.Second)
	if b.shards[own[0]] == nil || b.shards[own[0]].Current() {
		t.Fatal("a claimed shard must stop voting, and stay on the disk")
	}
	claim.Current = true
	b.Table.Merge(Holdings{claim})
	b.after(time.Second)
	if b.shards[own[0]] == nil {
		t.Fatal("it erased a shard on the table's word alone")
	}
	b.words[1] = host.Word{Heard: true, Votes: true, MayOwe: true}
	b.after(time.Second)
	if b.shards[own[0]] == nil {
		t.Fatal("it erased history that the new holder lacks")
	}
	b.words[1] = host.Word{Heard: true, Votes: true}
	b.after(time.Second)
	if b.shards[own[0]] != nil {
		t.Fatal("it kept a shard that has moved")
	}
	b.expect("after one move", held, own[1:])
}

func TestARestartedHeirKeepsAShardThatItHasYetToAnnounce(t *testing.T) {
	b, id := newBench(t, 1, 2), share(0, 0, 1)[0] // one that is wanted back on its source
	var syncs []func()
	s := replica.New(&replica.Node{
		Rand: rand.New(rand.NewPCG(1, 1)), Save: func(*host.Replica) {},
		AfterSync: func(then func()) { syncs = append(syncs, then) }, OnEpoch: func(*host.Replica, uint8) {},
	}, id, 1)
	s.LearnEpoch(0, format.FirstEpoch+1)
	s.Inherit(format.FirstEpoch, wire.Current, wire.Lineage{})
	s.Distrust(wire.Unproven)
	b.shards[id] = s
	b.after(0)
	if b.shards[id] == nil {
		t.Fatal("it erased its operator's only good replica")
	}
	for _, synced := range syncs {
		synced()
	}
	b.after(time.Second)
	if held := b.Table[id]; held.Node != 1 || held.Epoch != s.Mine() {
		t.Fatalf("the table has %v", held)
	}
}

func TestTheOthersTakeOverFromARetiringNode(t *testing.T) {
	b := newBench(t, 0, 2)
	b.members[1] = Member{Retiring: true}
	b.after(0)
	b.after(settle)
	b.expect("retiring", moved, share(1, 0, 1)[:movesAtOnce])

	b = newBench(t, 0, 2)
	b.members[0], b.members[1] = Member{Retiring: true}, Member{Retiring: true}
	b.after(0)
	b.after(time.Hour)
	b.expect("when all retire", held, share(0, 0, 1))
}

func TestASilentNodeKeepsItsShardsForItsGrace(t *testing.T) {
	b := newBench(t, 0, 2)
	for range 2 { // coming back starts the grace anew
		b.members[1] = Member{}
		b.after(0)
		delete(b.members, 1)
		b.after(0)
		b.watch(DefaultGrace - 1)
		b.expect("in its grace", held, share(0, 0, 1))
	}
	b.after(1)
	b.after(settle)
	b.expect("after its grace", replaced, share(1, 0, 1)) // such an order waits for peers to catch up from

	b.members[1] = Member{}
	b.after(0)
	b.expect("back before anything was claimed", held, share(0, 0, 1))
}

func TestAMoveEndsWithItsSource(t *testing.T) {
	b := newBench(t, 1, 1)
	b.after(0)
	b.after(settle)
	delete(b.members, 0)
	b.after(time.Second)
	b.expect("in the source's grace", held, nil)
}

func TestARetiredNodeLeavesADeadSiblingsShardsAlone(t *testing.T) {
	b := newBench(t, 1, 1)
	b.Retired, b.members = true, map[uint32]Member{1: {Retiring: true, Retired: true}}
	b.watch(3 * DefaultGrace)
	b.expect("at the retired node", held, nil)

	b = newBench(t, 2, 1)
	b.members = map[uint32]Member{1: {Retiring: true, Retired: true}, 2: {Retiring: true}}
	b.watch(3 * DefaultGrace)
	b.expect("at one that has only begun to retire", held, share(2, 2))
}

func TestAnEmptyNodeHasHandedOverOnlyOnceItsSiblingsVoteEverywhere(t *testing.T) {
	b := newBench(t, 1, 2)
	b.words[0], b.words[1] = host.Word{Heard: true, Votes: true}, host.Word{Heard: true, Votes: true}
	expect := func(when string, want bool) {
		t.Helper()
		if b.HandedOver(b) != want {
			t.Errorf("%s, it has handed over: %v", when, !want)
		}
	}
	clear(b.shards[:])
	expect("when it has lost its store", false)
	b.Table = First(testShards, 1)
	expect("when its sibling votes", true)
	b.becomeCurrent(3, format.FirstEpoch)
	expect("with a replica left", false)
	b.Erase(3)
	clear(b.words)
	expect("on the table's word alone", false)
}
