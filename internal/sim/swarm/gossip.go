package swarm

import (
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

const (
	planEvery  = 400 * ms        // at most
	heatEvery  = 8 * time.Second // likewise
	suspectFor = time.Second
	shortGrace = 2 * time.Second
)

// A member is a node that places shards itself, with the real planner over a model of gossip.
type member struct {
	*sim.Node
	table    placement.Table
	saved    placement.Table // a file beside the data, which outlasts the process, and is a step behind
	pins     placement.Pins  // a file too
	known    []uint32        // likewise
	retiring bool            // its node is
	resting  bool

	life    *protocol.Core
	began   time.Duration
	planner *placement.Planner
	heard   map[*member]time.Duration
}

// startMembers leaves placement to the nodes. They start from a layout that is not the planner's, and so rebalance at once.
func (o *operator) startMembers() {
	for _, n := range o.nodes {
		m := &member{Node: n, table: placement.NewTable(o.Shards)}
		for _, p := range o.shards {
			m.table[p.shard] = placement.Holding{Shard: p.shard, Epoch: format.FirstEpoch, Node: p.home.ID.Index, Current: true}
			n.Place(p.shard, catchup.Order{})
		}
		o.members = append(o.members, m)
		o.repeat(planEvery, func() { n.Steer(func(core *protocol.Core) { o.step(m, core) }) })
		o.repeat(heatEvery, func() {
			if o.storm {
				o.heat(m)
			}
		})
	}
}

func (o *operator) step(own *member, core *protocol.Core) {
	loops := o.house(own)
	m := loops[0]
	if m.life != m.Core {
		o.restartPlanners(loops)
	}
	m.saved = slices.Clone(m.table)
	live := map[uint32]placement.Member{}
	for _, sibling := range o.members {
		theirs := o.house(sibling)[0]
		if theirs == m || m.Hears(theirs.Node) && (o.Now >= o.gossipAt || !o.storm) {
			if !slices.Contains(m.known, sibling.ID.Index) {
				m.known = append(m.known, sibling.ID.Index)
			}
			m.heard[sibling] = o.Now
			m.table.Merge(placement.Holdings(theirs.table))
			m.pins.Merge(theirs.pins)
		}
		if at, heard := m.heard[sibling]; heard && o.Now-at < suspectFor {
			live[sibling.ID.Index] = placement.Member{Retiring: theirs.retiring, Resting: sibling.resting}
		}
	}
	m.planner.Pins, m.planner.Known, own.planner.Grace = m.pins, m.known, o.grace
	core.SetSiblings(m.known)
	own.planner.Step(o.Now-m.began, live, core)
	core.SetHomes(o.id, m.table.Homes())
	if other := pick(o.Rand, pick(o.Rand, o.operators...).members...); other.ID.Operator != o.id && own.Hears(other.Node) {
		core.SetHomes(other.ID.Operator, o.operators[other.ID.Operator].house(other)[0].table.Homes())
	}
}

// fragile reports whether the operator is of the fixed minority that may lose disks
// when nodes place shards themselves, since nothing then says when one has recovered.
func (o *operator) fragile() bool { return int(o.id) < o.Operators-o.Net.Majority() }

// replacing reports whether a node has claimed a shard with an empty replica, and has yet to catch up. That counts as a lost disk.
func (o *operator) replacing() bool {
	claims := func(s *host.Replica) bool { return s != nil && s.Kind() == wire.Bad && s.Mine() != 0 }
	return slices.ContainsFunc(o.shards, func(p *spot) bool {
		return slices.ContainsFunc(o.nodes, func(n *sim.Node) bool { return claims(n.Replica(p.shard)) || claims(n.Durable.Shard(p.shard)) })
	})
}

// rouseClaimants has the nodes plan at once that were ordered to take a shard and have not claimed it, as real ones do when a sibling
// returns. Such an order could otherwise become a claim after the swarm has picked its bare majority, and a claim counts as a lost disk.
func (o *operator) rouseClaimants() {
	for _, m := range o.members {
		if m.Voting() || !slices.ContainsFunc(o.shards, m.lacksEpoch) {
			continue
		}
		o.Counts["claimant roused"]++
		m.Steer(func(core *protocol.Core) { o.step(m, core) })
	}
}

func (m *member) lacksEpoch(p *spot) bool {
	s := m.Replica(p.shard)
	return s != nil && s.Mine() == 0
}

// toggle retires a node, or brings it back, if that leaves the operator one. For a later loop, it changes the node's cores.
func (o *operator) toggle(n *sim.Node) {
	m := o.memberOf(n)
	stays := func(other *member) bool { return other != m && !other.retiring && wire.LoopOf(other.ID.Index) == 0 }
	if wire.LoopOf(n.ID.Index) > 0 {
		o.recount(m)
	} else if m.retiring || slices.ContainsFunc(o.members, stays) {
		o.Counts["node retired or added"]++
		o.Logf("%v RETIRING: %t", m, !m.retiring)
		m.retiring = !m.retiring
	}
}

// heat has the real balancer weigh a drawn load on one node, and gives its pins to a node of each operator.
func (o *operator) heat(m *member) {
	m = o.house(m)[0]
	var planner placement.Planner
	if m.planner != nil {
		planner = *m.planner
	}
	var balancer placement.Balancer
	loads := make([]placement.Load, o.Shards)
	for shard := range loads {
		loads[shard] = placement.Load{Shard: format.Shard(shard), Work: 1 << o.Rand.IntN(20)}
	}
	for now := time.Duration(0); planner.Table != nil && now < 10*time.Second; now += placement.WeighEvery {
		for _, sibling := range o.members {
			balancer.Hear(now, wire.NodeOf(sibling.ID.Index), loads, false)
		}
		if balancer.Step(now, &planner) {
			o.Counts["shards pinned by load"]++
			o.Logf("%v PINS: %v", m, planner.Pins)
			m.pins.Merge(planner.Pins)
			for _, other := range o.operators {
				other.house(pick(o.Rand, other.members...))[0].pins.Merge(planner.Pins)
			}
			return
		}
	}
}

// aim notes where the planners should end up.
func (o *operator) aim() {
	var staying []uint32
	var pins placement.Pins
	for _, m := range o.members {
		pins.Merge(m.pins)
		if !o.house(m)[0].retiring && !m.resting {
			staying = append(staying, m.ID.Index)
		}
	}
	for shard, index := range pins.Homes(o.Shards, staying) {
		o.shards[shard].home = o.nodes[o.Place(wire.NodeID{Operator: o.id, Index: index})]
	}
}

// unplaced returns a replica that is not where it belongs.
func (r *run) unplaced() error {
	for _, o := range r.operators {
		for _, p := range o.shards {
			for _, n := range o.nodes {
				if s := n.Durable.Shard(p.shard); (n == p.home) != s.Current() || n != p.home && s.Epochs() != nil {
					return fmt.Errorf("shard %d belongs on %v, and %v has it as %s", p.shard, p.home, n, sim.Describe(s))
				}
			}
		}
	}
	return nil
}
