package placement

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	// unmet is how long a node that knows of no sibling gives one to make itself known.
	unmet = 10 * time.Second

	// longestStep is the most that one Step adds to a vacancy. A node that was paused has not been listening.
	longestStep = time.Second
)

// A vacancy is a shard in which no node that this one hears speaks for the operator.
//
// To claim it with a bad replica is to outrank whatever node does. So a node claims at once only if all its
// siblings say that they have nothing there. Otherwise the shard must have been vacant for a whole grace, counting only
// the time in which enough peers voted for a catch-up. An outage, in which nobody hears anybody, does not count.
// Nor does a cold start: unproven peers may be old disks, and the silent node may have the only copy.
type vacancy struct {
	epoch   format.Epoch  // the operator's newest; another begins another vacancy
	since   time.Duration // when it began
	seen    time.Duration // the last Step
	counted time.Duration // towards the grace
}

// claim returns the order for a shard that this node should hold, and has no epoch in.
func (p *Planner) claim(now time.Duration, id format.Shard, replicas Replicas) catchup.Order {
	v, prospect := p.watch(now, id, replicas)
	taken, free := p.askSiblings(id, now-v.since, replicas)
	if !p.Sole && !slices.ContainsFunc(p.siblings, func(node uint32) bool { return !p.isMate(node) }) {
		free = free && p.alone(id, now-v.since, prospect, replicas)
	}
	taken = taken || free && p.forgottenHolds(id, replicas)
	// A whole disk was outranked by another machine, even if nobody has heard of that yet. A sole node ends if it was.
	// Or it has just frozen, and a word from before its heir's ticket can pass for a later one if the loop has been held up.
	s := replicas.Shard(id)
	wary := p.voted[id] && (!p.Sole || s.Heir() != 0) && (now-v.since < unmet || p.twinHolds(id, s))
	switch {
	case taken || prospect == catchup.Taken:
		v.counted = 0
		return catchup.Order{}
	case free && !wary:
		return catchup.Order{Hold: true, Once: true}
	case v.counted >= p.Grace && prospect == catchup.Served && p.makeRoom(id, replicas.Shard(id)):
		p.replacing[id] = true
		return catchup.Order{Hold: true, Once: true, Replaces: true}
	}
	return catchup.Order{Stuck: prospect != catchup.Served && now-v.since >= unmet}
}

// forgottenHolds reports whether a sibling that only the other operators remember says that it has a shard.
func (p *Planner) forgottenHolds(id format.Shard, replicas Replicas) bool {
	return slices.ContainsFunc(replicas.Company(id).Siblings, func(node uint32) bool {
		return !slices.Contains(p.siblings, node) && replicas.Word(node, id).Claimed
	})
}

// alone reports whether a node that knows only of its own loops may take it that it has no sibling, once it has waited so long.
func (p *Planner) alone(id format.Shard, waited time.Duration, prospect catchup.Prospect, replicas Replicas) bool {
	if p.Table[id].Epoch == 0 { // it may have lost its memory of them, and its settings may name one that has retired
		return waited >= unmet && (!p.Joins || replicas.Company(id).None)
	}
	// Some may have joined since this disk was copied. But if the peers need this node, none of those is serving.
	return waited >= unmet || prospect == catchup.Needed
}

// Usurped reports whether, at the last Step, a twin held one of this node's shards.
func (p *Planner) Usurped() bool { return p.usurped }

// twinHolds reports whether the table gives a shard that this process has voted in to a later life of the same node.
func (p *Planner) twinHolds(id format.Shard, s *host.Replica) bool {
	return p.voted[id] && p.holds(id) && p.Table[id].Epoch > s.Last()
}

// watch brings a shard's vacancy up to date. One that a Step does not watch is over.
func (p *Planner) watch(now time.Duration, id format.Shard, replicas Replicas) (*vacancy, catchup.Prospect) {
	v, newest := p.vacancies[id], max(p.vacantIn(id), p.newest(id, replicas.Shard(id)))
	prospect := replicas.Prospect(id)
	if p.Table[id].Epoch == 0 && prospect == catchup.Served { // or the answer to its claim would begin a second grace
		newest = max(newest, replicas.LastSpoken(id))
	}
	if v == nil || v.epoch != newest {
		v = &vacancy{epoch: newest, since: now, seen: now}
		p.vacancies[id] = v
	}
	switch prospect {
	case catchup.Taken:
		v.since, v.counted = now, 0
	case catchup.Served:
		v.counted += min(max(now-v.seen, 0), longestStep)
	}
	v.seen = now
	return v, prospect
}

// vacantIn returns the epoch of a shard's vacancy, or 0.
func (p *Planner) vacantIn(id format.Shard) format.Epoch {
	if v := p.vacancies[id]; v != nil {
		return v.epoch
	}
	return 0
}

// askSiblings reports whether a sibling says that it has a shard, or all have said, within some time, that they do not.
func (p *Planner) askSiblings(id format.Shard, within time.Duration, replicas Replicas) (taken, free bool) {
	s := replicas.Shard(id)
	frozen, ticketed := s != nil && s.Heir() != 0, promised(s)
	ticketed = ticketed && (within < unmet || !p.outlivedTicket(id, s))
	handsOver := frozen
	free = true
	for _, node := range p.siblings {
		w := replicas.Word(node, id)
		taken = taken || w.Votes || w.Claimed || w.Promised && frozen
		free = free && w.Told && w.Age < within
		// A loop of this node that froze would have said so in their table, unless this one has held the shard since.
		spent := p.isMate(node) && p.holds(id) && within >= unmet
		ticketed, handsOver = ticketed || w.Promised, handsOver || w.Frozen && !spent
	}
	return taken, free && (!ticketed || !handsOver) // a ticket is worth nothing without a frozen source
}

// outlivedTicket reports whether this node has itself held the shard in the newest epoch that its replica knows.
// The ticket then came back with a restored disk, and no move will use it.
func (p *Planner) outlivedTicket(id format.Shard, s *host.Replica) bool {
	return p.holds(id) && p.Table[id].Epoch >= s.Epochs()[p.Operator]
}
