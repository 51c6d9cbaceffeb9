package placement

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	// DefaultGrace is how long a silent node keeps its shards.
	DefaultGrace = time.Minute

	settle      = 2 * time.Second  // that the nodes must stay the same before any shard moves
	unheld      = 10 * time.Second // before taking a shard whose holder nobody remembers
	turn        = 10 * time.Second // that each earlier operator gets to follow new pins, before this one does so anyway
	movesAtOnce = 16
)

// A Member is a live node of the operator.
type Member struct {
	Address  string
	Retiring bool
}

// Replicas is the part of the protocol that a Planner steers.
type Replicas interface {
	Shard(format.Shard) *host.Replica
	Place(format.Shard, catchup.Order)
	Outrank(format.Shard, format.Epoch)
	Erase(format.Shard)
	Home(operator uint8, shard format.Shard) uint32
	Vacant(shard format.Shard, siblings []uint32) bool
}

// A Planner works out what one node should take and give up. It does no I/O.
type Planner struct {
	Self     uint32
	Operator uint8
	Grace    time.Duration
	Table    Table
	Pins     Pins

	silent    map[uint32]time.Duration // since when a holder has not been a member
	nodes     []uint32                 // that should hold shards
	since     time.Duration            // when those last changed
	wanted    []uint32
	pinned    uint64                         // the version of the pins in that
	turnsEnd  map[format.Shard]time.Duration // when this operator has waited for every earlier one to follow the pins that moved it
	waiting   bool                           // at the last Step, a move did wait for them
	moving    map[format.Shard]*move
	outranked map[format.Shard]time.Duration
	voted     map[format.Shard]bool // in this process
}

// Step gives the replicas their orders, given the live members. It returns news to gossip.
func (p *Planner) Step(now time.Duration, members map[uint32]Member, replicas Replicas) (news Holdings) {
	p.count(now, members)
	p.waiting = false
	for id := range format.Shard(len(p.Table)) {
		s := replicas.Shard(id)
		if s.Current() {
			p.voted[id] = true
		}
		if m := p.moving[id]; m != nil && p.over(members, id, s, m) {
			delete(p.moving, id)
		}
		if s != nil && s.Saved() && p.moving[id] == nil && p.hasNews(id, s) {
			news = append(news, p.Table.Merge(Holdings{p.holding(id, s)})...)
		}
		if held := p.Table[id]; s != nil {
			replicas.Outrank(id, held.Epoch) // even by this node's own claim, if that went with a lost disk
		}
		order := p.order(now, members, id, replicas)
		replicas.Place(id, order)
		if s != nil && !order.Hold && p.leftOver(id, s) {
			replicas.Erase(id)
		}
	}
	return news
}

// holding returns what a replica would announce.
func (p *Planner) holding(id format.Shard, s *host.Replica) Holding {
	return Holding{Shard: id, Epoch: s.Mine(), Node: p.Self, Current: s.Current()}
}

// hasNews reports whether a replica has something to announce that the table lacks.
func (p *Planner) hasNews(id format.Shard, s *host.Replica) bool {
	return s.Mine() != 0 && p.holding(id, s).after(p.Table[id]) && p.speaksFor(id, s)
}

// leftOver reports whether a sibling has what this replica had. The table cannot say so while the replica has
// news for it: a restarted node announces a shard that had just moved here only once its new epoch is saved.
func (p *Planner) leftOver(id format.Shard, s *host.Replica) bool {
	held := p.Table[id]
	return !promised(s) && !p.hasNews(id, s) && held.Current && held.Node != p.Self && p.wanted[id] != p.Self
}

// Moving reports whether a shard is on its way here from a sibling, or is about to be.
func (p *Planner) Moving() bool { return len(p.moving) > 0 || p.waiting }

// rearranging reports whether any shard has yet to pass from one live node to another.
func (p *Planner) rearranging() bool {
	for id, node := range p.wanted {
		if held := p.Table[id]; held.Node != node && !p.isSilent(node) && !p.isSilent(held.Node) {
			return true
		}
	}
	return p.wanted == nil || p.pinned != p.Pins.Version
}

func (p *Planner) isSilent(node uint32) bool {
	_, silent := p.silent[node]
	return silent
}

// Settled reports whether, at the last Step, every shard was current on a live node that should hold it.
func (p *Planner) Settled() bool {
	for id, node := range p.wanted {
		if held := p.Table[id]; held.Node != node || !held.Current {
			return false
		}
	}
	return len(p.silent) == 0
}

// A move is a shard on its way here from a sibling.
type move struct{ source uint32 }

// over reports whether a move is done, or no longer wanted, or can only go on as a catch-up.
func (p *Planner) over(members map[uint32]Member, id format.Shard, s *host.Replica, m *move) bool {
	if _, lives := members[m.source]; !lives || s.Current() || p.Table[id].Node != m.source {
		return true
	}
	// A source that is catching up has nothing to leave, and each ticket would freeze it again.
	return !promised(s) && (p.wanted[id] != p.Self || !p.Table[id].Current || s != nil && s.Mine() != 0)
}

// promised reports whether a source may have frozen for this replica, which alone can then go on without peers.
func promised(s *host.Replica) bool { return s != nil && s.Ticket() != 0 }

// speaksFor reports whether a replica's epoch is news, and not just the claim of a leftover that was restarted.
func (p *Planner) speaksFor(id format.Shard, s *host.Replica) bool {
	return s.Current() || p.holds(id) || p.wanted[id] == p.Self || s.Inherited() != 0 && s.Inherited() >= p.Table[id].Epoch
}

func (p *Planner) holds(id format.Shard) bool {
	return p.Table[id].Epoch != 0 && p.Table[id].Node == p.Self
}

// count finds the nodes that should hold shards: the members that stay, and the holders still in their grace.
func (p *Planner) count(now time.Duration, members map[uint32]Member) {
	if p.silent == nil {
		p.silent, p.moving, p.outranked = map[uint32]time.Duration{}, map[format.Shard]*move{}, map[format.Shard]time.Duration{}
		p.voted, p.turnsEnd = map[format.Shard]bool{}, map[format.Shard]time.Duration{}
	}
	nodes, silent := map[uint32]bool{}, map[uint32]time.Duration{}
	for node, m := range members {
		if !m.Retiring {
			nodes[node] = true
		}
	}
	for _, held := range p.Table {
		if _, lives := members[held.Node]; lives || held.Epoch == 0 {
			continue
		}
		since, known := p.silent[held.Node]
		if !known {
			since = now
		}
		silent[held.Node] = since
		if now-since < p.Grace {
			nodes[held.Node] = true
		}
	}
	sorted := slices.Sorted(maps.Keys(nodes))
	p.silent = silent
	if len(sorted) == 0 { // all retire, so none can
		sorted = slices.Sorted(maps.Keys(members))
	}
	var turnsEnd time.Duration // a change of nodes is this operator's own affair, so what it moves waits for nobody
	switch {
	case !slices.Equal(sorted, p.nodes):
		p.nodes, p.since = sorted, now
	case p.pinned != p.Pins.Version:
		turnsEnd = now + time.Duration(p.Operator)*turn
	default:
		return
	}
	wanted := p.Pins.Homes(len(p.Table), sorted)
	for id, before := range p.wanted {
		if wanted[id] != before {
			p.turnsEnd[format.Shard(id)] = turnsEnd
		}
	}
	p.pinned, p.wanted = p.Pins.Version, wanted
}

// hasTurn reports whether the earlier operators have moved a shard off its node. They get the same pins at
// the same moment, and a shard that is handed over by one operator at a time never lacks a majority.
// It waits one turn for each that has not, since an operator with other nodes may never move that shard.
func (p *Planner) hasTurn(now time.Duration, id format.Shard, replicas Replicas) bool {
	source, turnAt := p.Table[id].Node, p.turnsEnd[id]
	if !slices.Contains(p.nodes, source) {
		return true // it retires, which is this operator's own affair
	}
	for operator := range p.Operator {
		if replicas.Home(operator, id) != source {
			turnAt -= turn
		}
	}
	if now < turnAt {
		p.waiting = true
		return false
	}
	return true
}

func (p *Planner) order(now time.Duration, members map[uint32]Member, id format.Shard, replicas Replicas) catchup.Order {
	s, held := replicas.Shard(id), p.Table[id]
	hold := catchup.Order{Hold: true, Once: true}
	if m := p.moving[id]; m != nil {
		hold.From = &m.source
		return hold
	}
	if p.holds(id) {
		hold.Hold = !p.awaitsRival(now, members, id, replicas)
		return hold
	}
	_, lives := members[held.Node]
	switch {
	case promised(s) && lives && held.Epoch != 0:
		p.moving[id], hold.From = &move{source: held.Node}, &held.Node
		return hold
	case p.wanted[id] != p.Self || now-p.since < settle:
		return catchup.Order{}
	case held.Epoch == 0 && now-p.since >= unheld:
		return hold
	case held.Epoch != 0 && !lives && now-p.silent[held.Node] >= p.Grace:
		hold.Replaces = true
		return hold
	case held.Current && lives && len(p.moving) < movesAtOnce && p.hasTurn(now, id, replicas):
		p.moving[id], hold.From = &move{source: held.Node}, &held.Node
		return hold
	}
	return catchup.Order{}
}
