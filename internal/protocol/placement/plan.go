package placement

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/replica"
)

const (
	// DefaultGrace is how long a silent node keeps its shards.
	DefaultGrace = time.Minute

	settle      = 2 * time.Second  // that the nodes must stay the same before any shard moves
	turn        = 10 * time.Second // that each earlier operator gets to follow new pins, before this one does so anyway
	movesAtOnce = 16
)

// A Member is a live loop of the operator.
type Member struct {
	Address  string
	Resting  bool // it is a loop that its node has no use for, and only gives shards away
	Retiring bool
	Retired  bool // and takes no shard again
}

// Replicas is the part of the protocol that a Planner steers.
type Replicas interface {
	Shard(format.Shard) *host.Replica
	Place(format.Shard, catchup.Order)
	Outrank(format.Shard, format.Epoch)
	Erase(format.Shard)
	Home(operator uint8, shard format.Shard) uint32
	Word(sibling uint32, shard format.Shard) host.Word
	Prospect(format.Shard) catchup.Prospect
	Company(format.Shard) catchup.Company
	LastSpoken(format.Shard) format.Epoch
	MayPause() bool
}

// A Planner works out what one node should take and give up. It does no I/O.
type Planner struct {
	Self     uint32
	Operator uint8
	Grace    time.Duration
	Table    Table
	Pins     Pins
	Known    []uint32 // nodes of the operator that have not retired, live or not
	Joins    bool     // the node's settings name a sibling
	Sole     bool     // they rule one out, so only its own loops hold shards
	Retired  bool     // the node may be deleted at any moment, so it takes nothing

	siblings  []uint32                 // that may have a replica: members, holders and known nodes
	silent    map[uint32]time.Duration // since when a holder has been neither a member nor heard on its link
	nodes     []uint32                 // that should hold shards
	since     time.Duration            // when those last changed
	wanted    []uint32
	unpinned  []uint32                       // what that would be with no pins
	heirs     []uint32                       // the nodes that would, were the silent ones to stay away
	fallsTo   []uint32                       // and the one for each shard
	pinned    uint64                         // the version of the pins in that
	turnsEnd  map[format.Shard]time.Duration // when this operator has waited for every earlier one to follow the pins that moved it
	waiting   bool                           // at the last Step, a move did wait for them
	mayPause  bool                           // and the replicas said so
	usurped   bool
	moving    map[format.Shard]*move
	vacancies map[format.Shard]*vacancy
	replacing map[format.Shard]bool // it has claimed the shard from a silent node, and has yet to vote
	voted     map[format.Shard]bool // in this process, and no other node is known to have the shard since
	ordered   wire.ShardSet         // to hold, at the last Step
	cramped   bool

	room  room       // of the first loop's planner, for all
	first *Planner   // that planner, or nil in itself
	mates []*Planner // the others, in that one
}

// Step gives the replicas their orders, given the live members. It returns news to gossip.
func (p *Planner) Step(now time.Duration, members map[uint32]Member, replicas Replicas) (news Holdings) {
	p.followFirst()
	p.count(now, members, replicas)
	p.waiting, p.usurped, p.cramped, p.ordered = false, false, false, wire.ShardSet{}
	p.mayPause = replicas.MayPause()
	for id := range format.Shard(len(p.Table)) {
		s := replicas.Shard(id)
		p.note(id, s)
		if m := p.moving[id]; m != nil && p.over(id, s, m) {
			delete(p.moving, id)
		}
		if s != nil && s.Saved() && p.moving[id] == nil && p.hasNews(now, id, replicas) {
			news = append(news, p.Table.Merge(Holdings{p.holding(id, s)})...)
		}
		if held := p.Table[id]; s != nil {
			replicas.Outrank(id, max(held.Epoch, p.vacantIn(id))) // even by this node's own claim, if that went with a lost disk
		}
		order := p.order(now, members, id, replicas)
		replicas.Place(id, order)
		if order.Hold {
			p.ordered.Add(id)
		} else {
			delete(p.replacing, id)
		}
		if v := p.vacancies[id]; v != nil && v.seen != now {
			delete(p.vacancies, id)
		}
		if s != nil && !order.Hold && p.leftOver(now, id, replicas) {
			replicas.Erase(id)
		}
	}
	return news
}

// note remembers how a replica has fared in this process.
func (p *Planner) note(id format.Shard, s *host.Replica) {
	switch {
	case s.Current():
		p.voted[id] = true
		delete(p.replacing, id)
	case s == nil || !p.holds(id):
		delete(p.voted, id)
	case p.twinHolds(id, s):
		p.usurped = true
	}
}

// holding returns what a replica would announce. A frozen source names the epoch that it froze in, so that its heir can find it.
func (p *Planner) holding(id format.Shard, s *host.Replica) Holding {
	held := Holding{Shard: id, Epoch: s.Mine(), Node: p.Self, Current: s.Current()}
	if s.Heir() != 0 {
		held.Epoch = s.Last()
	}
	return held
}

// hasNews reports whether a replica has something to announce that the table lacks.
func (p *Planner) hasNews(now time.Duration, id format.Shard, replicas Replicas) bool {
	held := p.holding(id, replicas.Shard(id))
	return held.Epoch != 0 && held.after(p.Table[id]) && !p.defers(now, id, replicas)
}

// defers reports whether a replica keeps its epoch to itself, as the claim of a leftover that was
// restarted. That would disturb the holder, so it is news only once the holder has nothing better.
func (p *Planner) defers(now time.Duration, id format.Shard, replicas Replicas) bool {
	s, held := replicas.Shard(id), p.Table[id]
	switch {
	case s.Current() || p.holds(id) || p.wanted[id] == p.Self || s.Inherited() != 0 && s.Inherited() >= held.Epoch:
		return false
	case held.Epoch == 0 || !replica.MereClaim(held.Epoch, s.Mine()):
		return false
	case p.isSilent(held.Node):
		return now-p.silent[held.Node] < p.Grace
	}
	w := replicas.Word(held.Node, id)
	return !w.Told || w.Sound
}

// leftOver reports whether a sibling has all that this replica had. Only that sibling's own word shows it, since the table
// may be old. Nor does it count while the replica has news: a restarted node announces a shard only once its new epoch is saved.
func (p *Planner) leftOver(now time.Duration, id format.Shard, replicas Replicas) bool {
	s, held := replicas.Shard(id), p.Table[id]
	if promised(s) || !held.Current || held.Node == p.Self || p.wanted[id] == p.Self || p.hasNews(now, id, replicas) {
		return false
	}
	later := s.Last() > held.Epoch && !replica.MereClaim(held.Epoch, s.Last()) // than the holder, which has yet to hear of it
	if later {
		return false
	}
	word := replicas.Word(held.Node, id)
	return word.Votes && !word.MayOwe
}

// HandedOver reports whether the node has no replica, and siblings say that they vote in every shard.
// An empty store alone does not show that: it may have been lost, with shards that the siblings still leave to this node.
func (p *Planner) HandedOver(replicas Replicas) bool {
	for id, held := range p.Table {
		if replicas.Shard(format.Shard(id)) != nil || !held.Current || held.Node == p.Self {
			return false
		}
	}
	all := true
	for id, held := range p.Table {
		all = replicas.Word(held.Node, format.Shard(id)).Votes && all // so that all are asked at once
	}
	return all
}

// Moving reports whether a shard is on its way here from a sibling, or is about to be.
func (p *Planner) Moving() bool {
	return len(p.moving) > 0 || p.waiting || slices.ContainsFunc(p.mates, (*Planner).Moving)
}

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
func (p *Planner) over(id format.Shard, s *host.Replica, m *move) bool {
	if p.isSilent(m.source) || s.Current() || p.Table[id].Node != m.source {
		return true
	}
	// A source that is catching up has nothing to leave, and each ticket would freeze it again.
	unwanted := p.wanted[id] != p.Self || p.putsOff(id)
	return !promised(s) && (unwanted || !p.Table[id].Current || s != nil && s.Mine() != 0)
}

// promised reports whether a source may have frozen for this replica, which alone can then go on without peers.
func promised(s *host.Replica) bool { return s != nil && s.Ticket() != 0 }

// newest returns the highest epoch of the operator that the table or the replica knows of. s may be nil.
func (p *Planner) newest(id format.Shard, s *host.Replica) format.Epoch {
	newest := max(p.Table[id].Epoch, format.FirstEpoch)
	if s != nil {
		newest = max(newest, s.Epochs()[p.Operator])
	}
	return newest
}

func (p *Planner) holds(id format.Shard) bool {
	return p.Table[id].Epoch != 0 && p.Table[id].Node == p.Self
}

// count finds the nodes that should hold shards: the members that stay, and the holders still in their grace.
func (p *Planner) count(now time.Duration, members map[uint32]Member, replicas Replicas) {
	if p.silent == nil {
		p.silent, p.moving, p.vacancies = map[uint32]time.Duration{}, map[format.Shard]*move{}, map[format.Shard]*vacancy{}
		p.voted, p.replacing, p.turnsEnd = map[format.Shard]bool{}, map[format.Shard]bool{}, map[format.Shard]time.Duration{}
	}
	live := slices.Sorted(maps.Keys(members))
	working := slices.DeleteFunc(slices.Clone(live), func(node uint32) bool { return members[node].Resting })
	staying := slices.DeleteFunc(slices.Clone(working), func(node uint32) bool { return members[node].Retiring })
	able := orAll(slices.DeleteFunc(slices.Clone(working), func(node uint32) bool { return members[node].Retired }), working)
	if heirs := orAll(staying, able); !slices.Equal(heirs, p.heirs) || p.pinned != p.Pins.Version {
		p.heirs, p.fallsTo = heirs, p.Pins.Homes(len(p.Table), heirs)
	}
	absent, inGrace := p.countAbsent(now, members, replicas)
	p.siblings = slices.DeleteFunc(union(live, absent, p.Known), func(node uint32) bool { return node == p.Self })
	sorted := orAll(union(staying, inGrace), able)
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
	p.pinned, p.wanted, p.unpinned = p.Pins.Version, wanted, new(Pins).Homes(len(p.Table), sorted)
}

// countAbsent returns the holders that are not members, and those of them that keep their shards.
// It tries the links of only those that concern this node, or a cold start would link every node to every other.
func (p *Planner) countAbsent(now time.Duration, members map[uint32]Member, replicas Replicas) (absent, inGrace []uint32) {
	heard := map[uint32]bool{}
	for id, held := range p.Table {
		if _, lives := members[held.Node]; !lives && held.Epoch != 0 {
			concerns := p.fallsTo[id] == p.Self || replicas.Shard(held.Shard) != nil
			heard[held.Node] = heard[held.Node] || concerns && replicas.Word(held.Node, held.Shard).Heard
		}
	}
	silent := map[uint32]time.Duration{}
	for node, onLink := range heard {
		since, known := p.silent[node]
		if !known || onLink {
			since = now
		}
		if !onLink { // or else only its gossip is cut
			silent[node] = since
		}
		if now-since < p.Grace {
			inGrace = append(inGrace, node)
		}
	}
	p.silent = silent
	return slices.Collect(maps.Keys(heard)), inGrace
}

func union(lists ...[]uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// orAll returns the nodes that stay. If all retire, none can.
func orAll(staying, all []uint32) []uint32 {
	if len(staying) == 0 {
		return all
	}
	return staying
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
	if p.Retired {
		return catchup.Order{}
	}
	s, held := replicas.Shard(id), p.Table[id]
	hold := catchup.Order{Hold: true, Once: true}
	if m := p.moving[id]; m != nil {
		hold.From, hold.Optional = &m.source, p.optional(id)
		return hold
	}
	claimed := s != nil && s.Mine() != 0
	if p.holds(id) {
		if !claimed { // the table may be old, and the shard with a sibling or a twin
			return p.claim(now, id, replicas)
		}
		hold.Replaces = p.replacing[id]
		return hold
	}
	_, member := members[held.Node]
	vacant, mine := held.Epoch == 0 || p.isSilent(held.Node), p.wanted[id] == p.Self
	mine = mine && (now-p.since >= settle || vacant && p.Sole)
	switch {
	case promised(s) && !vacant:
	case vacant && mine && claimed: // and about to say so
		return hold
	case vacant && mine:
		return p.claim(now, id, replicas)
	case vacant:
		if p.fallsTo[id] == p.Self { // the grace runs
			p.watch(now, id, replicas)
		}
		return catchup.Order{}
	case p.putsOff(id):
		return catchup.Order{}
	case !mine || !held.Current || !member || len(p.moving) >= movesAtOnce || !p.hasTurn(now, id, replicas):
		return catchup.Order{}
	case p.isMate(held.Node) && !p.affordsMoveInside(id):
		return catchup.Order{}
	case !p.makeRoom(id, s): // one huge shard here must not keep all others away
		return catchup.Order{}
	}
	p.moving[id], hold.From, hold.Optional = &move{source: held.Node}, &held.Node, p.optional(id)
	return hold
}
