package swarm

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/disk"
)

// An operator places shards on its nodes, and keeps its faults within the promises' limits.
type operator struct {
	*run
	id     uint8
	nodes  []*sim.Node
	shards []*spot

	members  []*member     // if the nodes place shards themselves
	gossipAt time.Duration // until when they cannot gossip

	damaged   bool          // it has lost data, or given up a replica, and has not settled since
	haunted   time.Duration // unless 0, that was during a move, whose request to freeze counts until then
	snapshots map[*sim.Node][]snapshot
	images    map[*sim.Node][]*disk.Image // taken at clean stops
	trusted   map[*sim.Node]bool          // it has started on the administrator's statement since its last clean stop
	archives  map[*sim.Node]*sim.Archive  // its own, whichever it has been given by mistake
}

// A snapshot is a copy of a disk, taken at any moment.
type snapshot struct {
	*disk.Image
	marked bool // by a clean stop
}

// A spot is where an operator wants one shard.
type spot struct {
	shard     format.Shard
	home      *sim.Node
	source    *sim.Node // while a planned move lasts
	zombie    *sim.Node // was replaced, and has not been told
	announced *sim.Node
}

func (r *run) startOperators() {
	for id := range r.Operators {
		o := &operator{
			run: r, id: uint8(id), nodes: r.All()[id*r.Nodes:][:r.Nodes],
			snapshots: map[*sim.Node][]snapshot{}, images: map[*sim.Node][]*disk.Image{}, trusted: map[*sim.Node]bool{},
		}
		o.archives = map[*sim.Node]*sim.Archive{}
		for _, n := range o.nodes {
			o.archives[n] = n.Archive
			n.DurableCounter = r.Chance(0.1) || r.Seed%7 == 3
			n.DurableCounter = n.Mates()[0].DurableCounter
		}
		for shard := range r.Shards {
			home := o.nodes[shard%r.Nodes]
			o.shards = append(o.shards, &spot{shard: format.Shard(shard), home: home, announced: home})
		}
		r.operators = append(r.operators, o)
		if r.plan.Planners {
			o.startMembers()
		} else if r.Nodes > 1 {
			r.repeat(100*ms, o.tend)
		}
	}
}

// settled reports whether each shard is current where it belongs, and nothing is left to outrank it.
func (o *operator) settled() bool {
	return !o.owesHistory() && !slices.ContainsFunc(o.shards, func(p *spot) bool {
		if o.members != nil {
			voter := o.Oracle.Voter(o.id, p.shard)
			return o.damaged || voter == nil || voter.Shard(p.shard).Mine() < max(o.Oracle.Claimed(o.id, p.shard), o.unsavedClaim(p.shard))
		}
		if o.haunted != 0 && (o.Now < o.haunted || p.home.Stuck()) || p.source != nil || p.zombie != nil || !o.voting(p) {
			return true
		}
		// A sibling's claim counts as a loss until a catch-up has outranked it.
		return p.home.Durable.Shard(p.shard).Mine() < o.Oracle.Claimed(o.id, p.shard) ||
			slices.ContainsFunc(o.nodes, func(n *sim.Node) bool {
				return n != p.home && (n.Durable.Shard(p.shard).Epochs() != nil || n.Replica(p.shard) != nil || n.Stuck())
			})
	})
}

// unsavedClaim is the highest epoch in any node's memory. The oracle sees only disks, and a stalled one can hold a claim back for long.
func (o *operator) unsavedClaim(shard format.Shard) (highest format.Epoch) {
	for _, n := range o.nodes {
		if s := n.Replica(shard); s != nil {
			highest = max(highest, s.Mine())
		}
	}
	return highest
}

func (o *operator) voting(p *spot) bool { return o.Oracle.Voter(o.id, p.shard) == p.home.Durable }

// aboutToWait reports whether a node that looks current on disk is about to stop, or to learn that it cannot prove it.
func (o *operator) aboutToWait() bool {
	return slices.ContainsFunc(o.nodes, func(n *sim.Node) bool { return !n.HasCounter() || n.Stopping() })
}

// mayDamage reports whether the operator may lose data now, and takes it that it will.
func (o *operator) mayDamage() bool {
	if o.members != nil {
		may := o.fragile() && !slices.ContainsFunc(o.operators, func(other *operator) bool { return !other.fragile() && other.replacing() })
		o.damaged = o.damaged || may
		return may
	}
	others := 0
	for _, other := range o.operators {
		other.damaged = other.damaged && !other.settled()
		if other.damaged && other != o {
			others++
		}
	}
	if others < o.Operators-o.Net.Majority() {
		o.damaged = true
		if o.moving() {
			o.haunted = o.Now + 2*time.Second // a second on the source's clock, which may jump back
		}
	}
	return o.damaged
}

func (o *operator) moving() bool {
	return slices.ContainsFunc(o.shards, func(p *spot) bool { return p.source != nil })
}

func (o *operator) start(n *sim.Node) {
	if n.Up() {
		return
	}
	// The administrator's statement is only as good as its truth.
	if !n.HasCounter() && o.members == nil && !o.damaged && !o.moving() && o.Chance(0.15) {
		o.destroyMarkedCopies(n)
		o.Counts["start trusted"]++
		n.StartTrusted()
	} else {
		n.Start()
	}
}

// repair ends all the operator's faults.
func (o *operator) repair() {
	for _, n := range o.nodes {
		n.Disarm()
		n.Resume()
		n.ResumeDisk()
		n.SetSpace(lane.Roomy)
		o.mendArchive(n)
		if n.Stopping() {
			n.Crash()
		}
		o.mendKeys(n)
		o.start(n)
		for _, other := range o.operators {
			for _, p := range other.shards {
				n.SetHome(p.shard, p.announced.ID)
			}
		}
	}
	for _, p := range o.shards {
		o.dismiss(p)
	}
	if o.members != nil {
		o.aim()
	}
}

// move hands a shard to another node: by plan, or as if its home had died.
func (o *operator) move(p *spot, to *sim.Node, planned bool) {
	o.dismiss(p)
	order := catchup.Order{Hold: true}
	if planned {
		p.source, order.From = p.home, &p.home.ID.Index
		p.home.Place(p.shard, catchup.Order{})
	} else {
		p.source, p.zombie, order.Replaces = nil, p.home, o.Chance(0.3)
	}
	o.Logf("MOVE s%d from %v to %v, planned: %t", p.shard, p.home, to, planned)
	p.home = to
	to.Place(p.shard, order)
}

func (o *operator) dismiss(p *spot) {
	if p.zombie != nil {
		p.zombie.Place(p.shard, catchup.Order{})
		p.zombie = nil
	}
}

// tend finishes moves, spreads the news of them, and erases what they leave behind.
func (o *operator) tend() {
	for _, p := range o.shards {
		if p.source != nil && (o.voting(p) || p.source.Durable.Shard(p.shard).Last() == 0 || p.source.Durable.Shard(p.shard).Erased()) {
			o.Counts["move ended"]++
			p.source = nil
			p.home.Place(p.shard, catchup.Order{Hold: true})
		}
		if p.source != nil && p.source.Replica(p.shard) != nil && p.source.Replica(p.shard).Returning() { // a planner has it resume first
			p.source.Steer(func(core *protocol.Core) { core.Place(p.shard, catchup.Order{Hold: true, Once: true}) })
		}
		if p.source == nil && p.zombie == nil && !o.storm {
			p.home.Place(p.shard, catchup.Order{Hold: true})
			pick(o.Rand, o.All()...).SetHome(p.shard, p.announced.ID) // operators go on exchanging placements
		}
		if p.announced != p.home && (p.source == nil || p.source.Durable.Shard(p.shard).Mine() == 0) {
			o.announce(p)
		}
		if n := pick(o.Rand, o.nodes...); n != p.zombie && n.Replica(p.shard) != nil {
			o.gossip(p, n)
		}
	}
}

// gossip tells a node of its siblings' epochs, and has it erase a replica that is no longer needed.
func (o *operator) gossip(p *spot, n *sim.Node) {
	for _, sibling := range o.nodes {
		if s := sibling.Durable.Shard(p.shard); sibling != n && s.Mine() != 0 {
			n.Outrank(p.shard, s.Mine())
		}
	}
	if n != p.home && p.source == nil && o.voting(p) && p.home.Durable.Keys(host.TableOwed, p.shard) == 0 {
		o.Counts["replica erased"]++
		n.Erase(p.shard)
	}
}

func (o *operator) announce(p *spot) {
	p.announced = p.home
	for _, n := range o.All() {
		o.After(o.Within(min(o.plan.Outage, 500*ms)), func() { n.SetHome(p.shard, p.announced.ID) })
	}
}
