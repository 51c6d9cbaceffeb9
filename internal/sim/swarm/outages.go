package swarm

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

// plannerFaults strike only where the nodes place shards themselves. None loses a disk, so writes must resume unaided.
var plannerFaults = []fault{
	{"long outage", true, (*operator).outage},
	{"gossip cut", true, (*operator).cutGossip},
	{"siblings apart", true, (*operator).partSiblings},
	{"late boots", true, (*operator).bootLate},
	{"lost placement", true, (*operator).losePlacement},
}

// longer draws a time that most often outlasts the grace, and the time that it takes to miss a node.
func (r *run) longer() time.Duration { return shortGrace + r.Within(10*time.Second) }

// later calls end after a time, unless the storm is over by then.
func (r *run) later(d time.Duration, end func()) {
	r.After(d, func() {
		if r.storm {
			end()
		}
	})
}

// outage drops all that the nodes send each other. Afterwards the operators often meet before the siblings do.
func (o *operator) outage(*sim.Node) {
	if !o.Chance(0.3) {
		return
	}
	o.Counts["long outage"]++
	for _, n := range o.All() {
		o.Isolate(n)
	}
	o.later(o.longer(), func() {
		o.Heal()
		pick(o.Rand, func(*sim.Node) {}, o.cutGossip, o.partSiblings)(nil)
	})
}

// someOperators draws a few operators, or all.
func (r *run) someOperators() []*operator {
	share := pick(r.Rand, 0.3, 0.7, 1)
	return slices.DeleteFunc(slices.Clone(r.operators), func(*operator) bool { return !r.Chance(share) })
}

// cutGossip keeps siblings from gossiping, while their mail gets through.
func (o *operator) cutGossip(*sim.Node) {
	o.Counts["gossip cut"]++
	for _, each := range o.someOperators() {
		o.Logf("GOSSIP CUT at operator %d", each.id)
		each.gossipAt = max(each.gossipAt, o.Now+o.longer())
	}
}

// partSiblings cuts the links within operators, and no others.
func (o *operator) partSiblings(*sim.Node) {
	o.Counts["siblings apart"]++
	for _, each := range o.someOperators() {
		o.Logf("SIBLINGS APART at operator %d", each.id)
		links := func(change func(from, to *sim.Node)) {
			for _, from := range each.nodes {
				for _, to := range each.nodes {
					change(from, to)
				}
			}
		}
		links(o.Cut)
		o.later(o.longer(), func() { links(o.Mend) })
	}
}

// bootLate cuts the power of all nodes. Some come back long after the rest, and some without their placement.
func (o *operator) bootLate(*sim.Node) {
	if !o.Chance(0.3) {
		return
	}
	o.Counts["late boots"]++
	forgetful := pick(o.Rand, 0, 0.5, 1)
	for _, each := range o.operators {
		for _, m := range each.members {
			m.PowerCut()
			if o.Chance(forgetful) {
				o.forget(m)
			}
			o.later(pick(o.Rand, 0, 0, o.longer()), func() { each.start(m.Node) })
		}
	}
}

// losePlacement restarts a node, or all of an operator's, without their placement.
func (o *operator) losePlacement(n *sim.Node) {
	for _, n := range pick(o.Rand, []*sim.Node{n}, o.nodes) {
		pick(o.Rand, o.crash, o.powerCut)(n)
		o.forget(o.house(o.memberOf(n))[0])
	}
}

func (r *run) forget(m *member) {
	r.Counts["placement lost"]++
	r.Logf("%v PLACEMENT LOST", m)
	m.table, m.saved = placement.NewTable(r.Shards), nil
}
