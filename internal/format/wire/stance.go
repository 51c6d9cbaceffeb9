package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Stance is all that decides whether a node, or a whole operator, can take a write. Package outlook judges it.
type Stance struct {
	Support []Support // from each operator, this one included
	Admits  ShardSet  // it has room for notes that are sent to it
	Hung    ShardSet  // it would vote, but its disk does not answer
	Shaky   ShardSet  // it votes, but is stopping, or fetching much that it missed

	Speaker Speaker
}

// A Speaker is the node that gives a client its operator's stance.
type Speaker struct {
	Index   uint32
	Retires bool
}

// Support is the shards in which a voter can count on one operator.
type Support struct {
	Votes  ShardSet // that operator votes and answers
	Stores ShardSet // and has room for notes too
}

// Code implements codec.Value.
func (s *Stance) Code(c *codec.Coder) {
	codec.Each(c, &s.Support, format.MaxOperators, func(c *codec.Coder, from *Support) {
		from.Votes.Code(c)
		from.Stores.Code(c)
	})
	s.Admits.Code(c)
	s.Hung.Code(c)
	s.Shaky.Code(c)
	codec.Uint(c, &s.Speaker.Index)
	c.Bool(&s.Speaker.Retires)
}

// From returns the support from an operator.
func (s *Stance) From(operator int) Support {
	if operator >= len(s.Support) {
		return Support{}
	}
	return s.Support[operator]
}

// With returns the stance of two nodes of one operator.
func (s *Stance) With(other *Stance) *Stance {
	both := &Stance{Admits: s.Admits.Union(other.Admits), Hung: s.Hung.Union(other.Hung), Shaky: s.Shaky.Union(other.Shaky)}
	for operator := range max(len(s.Support), len(other.Support)) {
		a, b := s.From(operator), other.From(operator)
		both.Support = append(both.Support, Support{a.Votes.Union(b.Votes), a.Stores.Union(b.Stores)})
	}
	return both
}
