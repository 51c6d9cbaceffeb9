package swarm

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

// FirstWithLoops is the first of the seeds whose nodes have several loops, and place their shards themselves.
const FirstWithLoops = 1_000_000_001

// drawLoops gives each operator its own count of loops to a node.
func (p *plan) drawLoops(r *rand.Rand) {
	p.Nodes, p.Planners = pick(r, 2, 2, 3, 4), true
	for range p.Operators {
		p.Loops = append(p.Loops, pick(r, 1, 2, p.Nodes, p.Nodes))
	}
}

func (o *operator) memberOf(n *sim.Node) *member { return o.members[o.Place(n.ID)] }

// house returns the loops of a member's node. They share the first one's table, pins and known nodes.
func (o *operator) house(m *member) (loops []*member) {
	for _, n := range m.Mates() {
		loops = append(loops, o.memberOf(n))
	}
	return loops
}

// restartPlanners follows a start of a node.
func (o *operator) restartPlanners(loops []*member) {
	first := loops[0]
	first.began, first.heard = o.Now, map[*member]time.Duration{}
	if first.saved != nil {
		first.table = first.saved
	}
	first.life = first.Core
	first.planner = &placement.Planner{Self: first.ID.Index, Operator: o.id, Table: first.table, Sole: len(loops) == o.Nodes && o.Seed%2 == 0}
	for _, m := range loops[1:] {
		m.planner = first.planner.Mate(m.ID.Index)
	}
}

// recount restarts a node with more or fewer cores, so that a loop and all after it rest, or it and all before it work.
func (o *operator) recount(m *member) {
	o.Counts["loops recounted"]++
	k, loops := wire.LoopOf(m.ID.Index), o.house(m)
	rests := !m.resting
	for _, changed := range loops[1:] {
		if place := wire.LoopOf(changed.ID.Index); rests && place >= k || !rests && place <= k {
			changed.resting = rests
		}
	}
	o.Logf("%v RESTING: %t", m, rests)
	if o.storm {
		o.crash(m.Node)
	}
}

// wipeFolders follows the loss of a loop's store. A later loop's folder goes alone, and the first one's is the whole data folder.
func (o *operator) wipeFolders(m *member) {
	loops := o.house(m)
	if m != loops[0] {
		o.Counts["one loop's folder lost"]++
		return
	}
	for _, mate := range loops[1:] {
		mate.Wipe()
	}
	o.forget(m)
	m.known = nil
}
