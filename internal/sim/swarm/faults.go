package swarm

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
)

// A fault strikes a node, and arranges its own end.
type fault struct {
	name       string
	needsNodes bool // several to an operator
	strike     func(*operator, *sim.Node)
}

// faults is all that can go wrong in any seed, besides the weather.
var faults = []fault{
	{"crash", false, (*operator).crash},
	{"crash in a round", false, (*operator).crashInRound},
	{"crash ahead of the disk", false, (*operator).crashAhead},
	{"power cut", false, (*operator).powerCut},
	{"blackout", false, (*operator).blackout},
	{"wipe", false, (*operator).wipe},
	{"roll back", false, (*operator).rollBack},
	{"reboot", false, (*operator).reboot},
	{"reboot of many", false, (*operator).rebootMany},
	{"replay images", false, (*operator).replayImages},
	{"pause", false, func(o *operator, n *sim.Node) { n.Pause(); o.undo(n.Resume) }},
	{"stall disk", false, func(o *operator, n *sim.Node) { n.StallDisk(); o.undo(n.ResumeDisk) }},
	{"clock jump", false, func(o *operator, n *sim.Node) { n.JumpClock(o.Within(pick(o.Rand, 200*ms, 100000*ms)) - 100*ms) }},
	{"full disk", false, (*operator).fillDisk},
	{"one-way cut", false, (*operator).cutOneWay},
	{"partition", false, (*operator).partition},
	{"late messages", false, (*operator).delay},
	{"move", true, (*operator).plannedMove},
	{"rebalance", true, (*operator).rebalance},
	{"replace", true, (*operator).replace},
	{"wrong view", true, (*operator).mislead},
	{"handover", false, (*operator).handOver},
}

// strike keeps the plan's faults coming for as long as the storm lasts.
func (r *run) strike() {
	r.Ahead = pick(r.Rand, 0, ms/10, ms, 3*ms)
	chosen, gap := r.chosenOf(slices.Concat(faults, plannerFaults)), r.plan.FaultGap
	others := len(chosen)
	chosen = append(chosen, r.chosenOf(archiveFaults)...)
	if others > 0 { // the archives' faults come on top, and make no other rarer
		gap = gap * time.Duration(others) / time.Duration(len(chosen))
	}
	r.repeat(gap, func() {
		if o := pick(r.Rand, r.operators...); r.storm && len(chosen) > 0 {
			pick(r.Rand, chosen...)(o, pick(r.Rand, o.nodes...))
		}
	})
}

// markRecoveries raises the mark now and then, so that replicas which are outranked meanwhile are given up.
func (r *run) markRecoveries() {
	if !r.plan.Marks {
		return
	}
	r.repeat(r.plan.Storm/2, func() {
		r.anyNode().Steer(func(core *protocol.Core) {
			if core.GivenUp().Len() > 0 {
				r.Counts["copy given up"]++
			}
			if r.storm && core.NetworkTime() != 0 {
				core.Access().MarkRecovery(0, func(access.Spread) {})
				r.Counts["recovery marked"]++
			}
		})
	})
}

// chosenOf returns those faults that this run has.
func (r *run) chosenOf(list []fault) (chosen []func(*operator, *sim.Node)) {
	for _, f := range list {
		if slices.Contains(r.plan.Faults, f.name) && (r.Nodes > 1 || !f.needsNodes) {
			chosen = append(chosen, f.strike)
		}
	}
	return chosen
}

// undo ends a fault after a while. What outlasts the storm is left to repair.
func (r *run) undo(end func()) {
	r.later(r.Within(pick(r.Rand, r.plan.Outage, r.plan.Outage/10)), end)
}

// restart brings a node back, sometimes only to crash it again while it recovers.
func (o *operator) restart(n *sim.Node) {
	o.undo(func() {
		o.start(n)
		if o.Chance(0.2) {
			o.After(o.Within(pick(o.Rand, 0, 100*ms)), func() {
				if o.storm {
					o.Counts["crash after a start"]++
					o.crashInRound(n)
				}
			})
		}
	})
}

// crashAhead lets a node send for a moment what its disk will never hold.
func (o *operator) crashAhead(n *sim.Node) {
	n.StallDisk()
	o.After(o.Within(pick(o.Rand, 10*ms, 100*ms)), func() {
		if o.storm {
			o.crash(n)
		}
	})
}

func (o *operator) crash(n *sim.Node) {
	n.Crash()
	if peer := pick(o.Rand, o.All()...); o.Chance(0.5) { // it sees the connection end
		peer.Steer(func(core *protocol.Core) { core.Lose(n.ID) })
	}
	o.restart(n)
}

func (o *operator) crashInRound(n *sim.Node) {
	n.CrashAt(pick(o.Rand, sim.BeforeFsync, sim.AfterFsync, sim.AfterCounter), func() { o.restart(n) })
}

func (o *operator) powerCut(n *sim.Node) {
	n.PowerCut()
	o.restart(n)
}

func (o *operator) blackout(*sim.Node) {
	if o.Chance(0.3) {
		o.Counts["blackout"]++
		for _, n := range o.All() {
			o.operators[n.ID.Operator].powerCut(n)
		}
	}
}

func (o *operator) wipe(n *sim.Node) {
	if o.mayDamage() {
		n.Wipe()
		if o.members != nil {
			m := o.memberOf(n)
			o.wipeFolders(m)
		}
		o.maybeReboot(n)
	}
}

func (o *operator) rollBack(n *sim.Node) {
	o.takeSnapshot(n)
	o.undo(func() {
		if len(o.snapshots[n]) > 0 && o.mayDamage() {
			n.RollBack(pick(o.Rand, o.snapshots[n]...).Image)
			o.maybeReboot(n)
		}
	})
}

func (o *operator) maybeReboot(n *sim.Node) {
	if o.Chance(0.4) {
		n.PowerCut()
	}
	o.restart(n)
}

func (o *operator) fillDisk(n *sim.Node) {
	n.SetSpace(pick(o.Rand, lane.Low, lane.Critical))
	o.undo(func() { n.SetSpace(lane.Roomy) })
}

func (o *operator) cutOneWay(n *sim.Node) {
	o.Counts["one-way cut"]++
	deaf := o.Chance(0.5)
	for _, other := range o.All() {
		from, to := n, other
		if deaf {
			from, to = other, n
		}
		if o.Chance(0.7) {
			o.Logf("CUT %v to %v", from, to)
			o.Cut(from, to)
			o.undo(func() { o.Mend(from, to) })
		}
	}
}

func (o *operator) partition(n *sim.Node) {
	o.Counts["partition"]++
	o.Isolate(pick(o.Rand, []*sim.Node{n}, o.nodes, slices.Concat(o.nodes, pick(o.Rand, o.operators...).nodes))...)
	o.undo(o.Heal)
}

// delay holds back one node's messages, or some kinds of them, to arrive long after, perhaps from a dead life.
func (o *operator) delay(n *sim.Node) {
	o.Counts["late messages"]++
	rule := o.Hold(pick(o.Rand, sim.From(n), sim.From(n), sim.To(n)), pick[sim.Match](o.Rand,
		func(sim.Packet) bool { return true }, sim.Is[*wire.Append], sim.Is[*wire.Held], sim.Is[*wire.Accept],
		sim.Is[*wire.Vote], sim.Is[*wire.Commit], sim.Is[*wire.ChainState], sim.Is[*wire.Feed], sim.Is[*wire.Accepted]))
	hold := min(o.Within(o.plan.Outage), o.plan.Storm-o.Now)
	o.After(hold, rule.Stop)
	o.After(min(hold+o.Within(o.plan.Outage), o.plan.Storm-o.Now), rule.Release)
}

func (o *operator) plannedMove(to *sim.Node) {
	o.shift(pick(o.Rand, o.shards...), to)
}

func (o *operator) shift(p *spot, to *sim.Node) {
	if o.members != nil {
		if o.Chance(0.3) { // planners wait for calm
			o.toggle(to)
		}
	} else if p.home != to && p.source == nil && p.zombie == nil {
		o.Counts["planned move"]++
		o.move(p, to, true)
	}
}

// rebalance moves the same shard in every operator at once.
func (o *operator) rebalance(*sim.Node) {
	shard := o.Rand.IntN(o.Shards)
	for _, each := range o.operators {
		each.shift(each.shards[shard], pick(o.Rand, each.nodes...))
	}
}

// replace starts a shard afresh on another node, while the old one runs on and thinks it its own.
func (o *operator) replace(to *sim.Node) {
	if p := pick(o.Rand, o.shards...); o.members == nil && p.home != to && o.mayDamage() {
		o.Counts["node replaced"]++
		o.move(p, to, false)
		o.undo(func() { o.dismiss(p) })
	}
}

func (o *operator) mislead(n *sim.Node) {
	o.Counts["wrong view"]++
	p, viewer := pick(o.Rand, o.shards...), pick(o.Rand, o.All()...)
	viewer.SetHome(p.shard, n.ID)
	o.undo(func() { viewer.SetHome(p.shard, p.announced.ID) })
}
