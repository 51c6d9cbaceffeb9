package swarm

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/sim"
)

// reboot stops a node cleanly, and takes an image of it. Then it starts again, most often with no write counter.
func (o *operator) reboot(n *sim.Node) {
	n.Stop(func() {
		o.trusted[n] = false
		o.images[n] = append(o.images[n], n.Snapshot())
		if o.Chance(0.8) {
			n.PowerCut()
		}
		o.restart(n)
	})
}

// destroyMarkedCopies does what the runbook asks before a start on the administrator's statement. That start
// spends no mark, so this node's copies with one would pass for current. Its other copies, and later ones, stay in play.
func (o *operator) destroyMarkedCopies(n *sim.Node) {
	if len(o.images[n]) > 0 {
		o.Counts["start trusted after a clean stop"]++
	}
	o.images[n] = nil
	o.snapshots[n] = slices.DeleteFunc(o.snapshots[n], func(s snapshot) bool { return s.marked })
	o.trusted[n] = true
}

// takeSnapshot copies a disk, unless it still holds a mark that a trusted start has passed over.
func (o *operator) takeSnapshot(n *sim.Node) {
	marked := slices.ContainsFunc(o.shards, func(p *spot) bool {
		return n.Durable.Shard(p.shard).Marked() || n.Durable.Shard(p.shard).TicketMarked()
	})
	if !marked || !o.trusted[n] {
		o.snapshots[n] = append(o.snapshots[n], snapshot{n.Snapshot(), marked})
	}
}

// rebootMany reboots several nodes, at once or in quick succession.
func (o *operator) rebootMany(*sim.Node) {
	share, spread := pick(o.Rand, 0.5, 0.8, 1), pick(o.Rand, 0, 0, 1500*ms)
	for _, n := range o.All() {
		if o.Chance(share) {
			o.After(o.Within(spread), func() {
				if o.storm {
					o.operators[n.ID.Operator].reboot(n)
				}
			})
		}
	}
}

// replayImages puts back images of cleanly stopped machines, on as many operators as may lose data.
// Often some other operators fail at that moment, since they may be the ones that know better.
func (o *operator) replayImages(*sim.Node) {
	outage := pick(o.Rand, 0, 0.5)
	for _, i := range o.Rand.Perm(len(o.All())) {
		n := o.All()[i]
		owner := o.operators[n.ID.Operator]
		if images := owner.images[n]; len(images) > 0 && o.Chance(0.7) && owner.mayDamage() {
			o.Counts["image replayed"]++
			n.RollBack(pick(o.Rand, images[len(images)-1], pick(o.Rand, images...)))
			n.PowerCut()
			owner.restart(n)
		} else if o.Chance(outage) {
			owner.crash(n)
		}
	}
}

// startMoves has some operators retire or add a node, and returns once a shard is about to change hands, if one does.
func (r *run) startMoves() {
	for _, o := range r.someOperators() {
		o.toggle(pick(r.Rand, o.nodes...))
	}
	drewTicket := func(n *sim.Node) bool {
		return slices.ContainsFunc(r.operators[0].shards, func(p *spot) bool { return n.Durable.Shard(p.shard).Ticket() != 0 })
	}
	if r.RunUntil(4*time.Second, func() bool { return slices.ContainsFunc(r.reachable, drewTicket) }) {
		r.Counts["reboot during a move"]++
	}
	r.Run(r.Within(pick(r.Rand, 0, 30*ms)))
}

// rebootInPeace reboots some nodes of a bare majority, which must come back with no help from the other operators.
func (r *run) rebootInPeace() {
	r.Run(r.plan.Weather.Link.Rare) // a peer behind a link that the storm still holds up looks down, and is not named
	r.Logf("REBOOTS IN A BARE MAJORITY")
	r.Counts["reboot in a bare majority"]++
	nodes := slices.DeleteFunc(slices.Clone(r.reachable), func(*sim.Node) bool { return r.Chance(0.3) })
	r.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	inTurn := r.Chance(0.5)
	if r.plan.Planners {
		r.grace = placement.DefaultGrace // which a reboot does not outlast
		defer func() { r.grace = shortGrace }()
		r.startMoves()
	}
	for _, n := range nodes {
		n.Stop(n.PowerCut)
		if inTurn {
			r.RunUntil(patience, func() bool { return !n.Up() })
		}
	}
	r.RunUntil(patience, func() bool { return !slices.ContainsFunc(nodes, (*sim.Node).Up) })
	for _, n := range nodes {
		n.Start()
		r.Run(r.Within(500 * ms))
	}
	r.work("no progress after reboots")
}
