package cluster

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A retiree is the view of a simulated node that is retiring, and has no replica. Node 0 has the only shard.
type retiree struct {
	*siblings
	t     *testing.T
	scene *scene.Scene
	node  *sim.Node
	now   time.Duration
}

func newRetiree(t *testing.T, index int) *retiree {
	s := scene.New(t, sim.Config{Nodes: 3, Shards: 1})
	n := s.Node(0, index)
	c := &Cluster{
		Config: Config{Network: n.Network(), Self: n.ID, Data: t.TempDir()},
		peers:  peer.New(t.Context(), peer.Config{Network: n.Network()}), changed: pause.NewSignal(),
		members: map[uint32]placement.Member{n.ID.Index: {Retiring: true}}, retiring: true,
		planner: placement.Planner{Self: n.ID.Index, Grace: placement.DefaultGrace, Table: placement.First(1, 1)},
	}
	c.directory.init(c.Network)
	c.Working = 1
	c.addLoops(1)
	return &retiree{siblings: &siblings{Cluster: c, known: map[uint32]string{}, emptied: map[uint32]bool{}}, t: t, scene: s, node: n}
}

func (r *retiree) planFor(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += planEvery {
		r.node.Steer(func(core *protocol.Core) { r.planAmong(core, r.now) })
		r.sumUp()
		r.scene.Run(planEvery)
	}
}

func (r *retiree) expectRetired(when string, want bool) {
	r.t.Helper()
	if disk, card := errors.Is(CheckRetired(r.Data), ErrRetired), r.card().Emptied; disk != want || card != want {
		r.t.Fatalf("%s, it has retired by its disk: %v, and by its card: %v", when, disk, card)
	}
}

// It may be empty because it has lost its store.
func TestAnEmptyNodeRetiresOnlyOnceItsSiblingSaysThatItVotes(t *testing.T) {
	r := newRetiree(t, 1)
	holder := r.scene.Node(0, 0)
	holder.Crash()
	r.planFor(placement.DefaultGrace / 4)
	try.OK(t, r.saveRetirement())
	r.expectRetired("while its sibling is down", false)

	holder.Start()
	r.planFor(placement.DefaultGrace / 4)
	r.expectRetired("before it has saved that", false)
	try.OK(t, r.saveRetirement())
	r.expectRetired("once its sibling votes", true)
}

func TestTheAdviceForARetiredNodeEndsItsRetirement(t *testing.T) {
	r := newRetiree(t, 1)
	try.OK(t, r.saveRetiring())
	r.planFor(placement.DefaultGrace / 4)
	try.OK(t, r.saveRetirement())
	for _, file := range regexp.MustCompile(regexp.QuoteMeta(r.Data)+`/\w+`).FindAllString(CheckRetired(r.Data).Error(), -1) {
		try.OK(t, os.Remove(file))
	}
	if err := CheckRetired(r.Data); err != nil || r.wasRetiring() {
		t.Errorf("without the files that it names, the node still retires: %v", err)
	}
}

func TestARetiringNodeLeavesNoShardToASiblingWhoseCardSaysRetired(t *testing.T) {
	for self, retired := range map[int]uint32{1: 2, 2: 1} { // the shard would fall to one of the two
		t.Run(fmt.Sprint("node ", self), func(t *testing.T) {
			r := newRetiree(t, self)
			card := &memberCard{Member: placement.Member{Retiring: true}, Emptied: true}
			r.NotifyUpdate(&memberlist.Node{Name: nameOf(retired), Meta: codec.Encode(card)})
			r.scene.Node(0, 0).Crash()
			r.planFor(2 * placement.DefaultGrace)
			if !r.node.Replica(0).Current() {
				t.Error("it has not taken the shard of the sibling that died")
			}
		})
	}
}
