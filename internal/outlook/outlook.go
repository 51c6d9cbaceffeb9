// Package outlook is the one place that decides whether writes go on, and who holds a whole copy. Every status, readiness check, metric and page asks it.
//
// An operator can take a write for a shard if it votes there, its disk answers, and it is in touch with a majority
// of which the same is true. To take a new note it also needs room, and so does that majority.
package outlook

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// An Ability is the shards in which writes can be taken.
type Ability struct {
	Majority wire.ShardSet // recipients can consume
	Notes    wire.ShardSet // there is room too, so all writes go on
}

// Of judges one node or operator by its own word. A nil stance is that of one that did not answer.
func Of(net *format.Network, s *wire.Stance) Ability { return backedBy(net, s, net.Majority()) }

// WithSpare is Of, for the shards that would keep their writes if any one of their voters failed.
func WithSpare(net *format.Network, s *wire.Stance) Ability {
	return backedBy(net, s, net.Majority()+1)
}

func backedBy(net *format.Network, s *wire.Stance, needed int) (a Ability) {
	if s == nil {
		return a
	}
	for shard := range format.Shard(net.Shards) {
		votes, stores := 0, 0
		for _, from := range s.Support {
			if from.Votes.Has(shard) {
				votes++
			}
			if from.Stores.Has(shard) {
				stores++
			}
		}
		if votes >= needed {
			a.Majority.Add(shard)
		}
		if stores >= needed && s.Admits.Has(shard) {
			a.Notes.Add(shard)
		}
	}
	return a
}

// Refusals counts the shards in which no operator can take a write, by the reason.
type Refusals struct {
	NoMajority int `json:"shards_without_majority"`
	NoRoom     int `json:"shards_without_room"` // which have a majority, and refuse new notes
}

// A Network is each operator's word on itself.
type Network struct {
	net     *format.Network
	stances []*wire.Stance
	health  []*wire.Health
	checked bool
}

// Gather takes each operator's health, which is nil if it did not answer.
func Gather(net *format.Network, health []*wire.Health) Network {
	n := Network{net: net, stances: make([]*wire.Stance, len(health)), health: health}
	for operator, h := range health {
		if h != nil {
			n.stances[operator] = h.Stance
		}
	}
	return n
}

// A Standing is how one operator is doing, in shards.
type Standing struct {
	Writable int  `json:"writable_shards"`     // it has a majority
	NoRoom   int  `json:"shards_without_room"` // of those, it declines new notes, for its own disk or for the others'
	DiskHung bool `json:"disk_hung"`
	Unsteady bool `json:"unsteady"` // it votes, but lacks some of what it missed, or is stopping
	Copy     Copy `json:"copy"`
}

// Operator judges one operator.
func (n Network) Operator(operator int) Standing {
	s := n.stances[operator]
	a := Of(n.net, s)
	return Standing{Writable: a.Majority.Len(), NoRoom: a.Majority.Len() - a.Notes.Len(), DiskHung: s != nil && s.Hung.Len() > 0,
		Unsteady: s != nil && s.Shaky.Len() > 0, Copy: n.copyOf(operator)}
}

// Refusals judges the network as it is. A client may use any operator.
func (n Network) Refusals() Refusals {
	var all Ability
	for _, s := range n.stances {
		a := Of(n.net, s)
		all = Ability{all.Majority.Union(a.Majority), all.Notes.Union(a.Notes)}
	}
	return Refusals{NoMajority: n.net.Shards - all.Majority.Len(), NoRoom: all.Majority.Len() - all.Notes.Len()}
}

// Without returns the network as it would be if an operator's replicas of these shards stopped.
// People act on that, so an operator counts only where it says itself that it can be relied on.
func (n Network) Without(leaver int, shards wire.ShardSet) Network {
	firm := make([]wire.Support, len(n.stances))
	for operator, s := range n.stances {
		if s == nil {
			continue
		}
		out := s.Shaky
		if operator == leaver {
			out = out.Union(shards)
		}
		firm[operator] = within(s.From(operator), out.Others(n.net), out.Others(n.net))
	}
	rest := Gather(n.net, make([]*wire.Health, len(n.stances)))
	for operator, s := range n.stances {
		if s == nil {
			continue
		}
		own := firm[operator].Votes
		rest.stances[operator] = &wire.Stance{Admits: s.Admits}
		for other, from := range firm {
			support := within(s.From(other), from.Votes.Intersection(own), from.Stores.Intersection(own))
			rest.stances[operator].Support = append(rest.stances[operator].Support, support)
		}
	}
	return rest
}

func within(from wire.Support, votes, stores wire.ShardSet) wire.Support {
	return wire.Support{Votes: from.Votes.Intersection(votes), Stores: from.Stores.Intersection(stores)}
}
