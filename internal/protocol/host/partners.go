package host

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A node may have thousands of shards and only a few peers. So what depends on a peer alone is worked out once.

// A partner is another operator's node, and the shards that it is thought to hold and that vote here.
type partner struct {
	id     wire.NodeID
	shards wire.ShardSet
}

// layout is where the replicas are. Each part is worked out when it is next needed.
type layout struct {
	unready      wire.ShardSet
	unreadyKnown bool

	partners      []partner
	partnersKnown bool
}

// noteSaved follows each change of a replica.
func (l *layout) noteSaved(s *Replica) {
	if l.unready.Has(s.ID) == s.Current() {
		*l = layout{}
	}
}

// unready returns the shards that this node cannot vote in. Those that it lacks
// are among them: a peer may still take it for their home.
func (h *Host) unready() wire.ShardSet {
	if l := &h.layout; !l.unreadyKnown {
		l.unreadyKnown = true
		for id := range format.Shard(len(h.shards)) {
			if !h.Shard(id).Current() {
				l.unready.Add(id)
			}
		}
	}
	return h.layout.unready
}

func (h *Host) partners() []partner {
	l, unready := &h.layout, h.unready()
	if l.partnersKnown {
		return l.partners
	}
	l.partners, l.partnersKnown = nil, true
	places := map[wire.NodeID]int{}
	for id := range format.Shard(len(h.shards)) {
		if unready.Has(id) {
			continue
		}
		for operator := range wire.AllOperators(h.Net).Without(h.Self.Operator).All {
			home := h.Home(operator, id)
			place, met := places[home]
			if !met {
				place, places[home] = len(l.partners), len(l.partners)
				l.partners = append(l.partners, partner{id: home})
			}
			l.partners[place].shards.Add(id)
		}
	}
	return l.partners
}

// Partners visits the other operators' holders of the shards that vote here.
func (h *Host) Partners(visit func(wire.NodeID) bool) {
	for _, p := range h.partners() {
		if !visit(p.id) {
			return
		}
	}
}

// Misplaced reports whether one of an operator's partners is silent, or cannot vote in one of their shards.
func (h *Host) Misplaced(operator uint8) bool {
	return slices.ContainsFunc(h.partners(), func(p partner) bool {
		return p.id.Operator == operator && (h.Silent(p.id) || p.shards.Intersection(h.peer(p.id).unready).Len() > 0)
	})
}
