package wire

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// The topics of the notices that ask for a node's Stakes, that carry them, and that carry a Hearsay. A node that does not know them stays silent.
const (
	TopicAskStakes = 44
	TopicStakes    = 45
	TopicHearsay   = 46
)

// The topics of the notices that ask for a Speaks, and that carry one.
const (
	TopicAskSpeaker = 49
	TopicSpeaker    = 50
)

// Stakes is what a node has in each shard. A replica with no epoch asks for it, since it may send no message of its own.
type Stakes struct {
	Asked    uint64   // the asker's clock, which is all that a question holds
	Sound    ShardSet // its replica is not bad
	Claimed  ShardSet // it has an epoch
	Promised ShardSet // it has a ticket, for which a source may have frozen
	Frozen   ShardSet // it has frozen for a ticket
	Rivals   ShardSet // it has lately heard a sibling of the asker say that it votes
	Owing    ShardSet // it lacks some history
}

// Code implements codec.Value.
func (m *Stakes) Code(c *codec.Coder) {
	codec.Uint(c, &m.Asked)
	m.Sound.Code(c)
	m.Claimed.Code(c)
	m.Promised.Code(c)
	m.Frozen.Code(c)
	m.Rivals.Code(c)
	m.Owing.Code(c)
}

// A Hearsay tells the heir of a shard how long ago its source last heard from each operator there. Its next stop mark rests on that.
type Hearsay struct {
	Shard format.Shard
	Ages  []uint64 // by operator, in nanoseconds; 0 means never
}

// Code implements codec.Value.
func (m *Hearsay) Code(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Each(c, &m.Ages, format.MaxOperators, codec.Uint)
}

// Speaks tells a node which of its operator's the sender last heard speak for a shard, and in which epoch. A question has only the shard.
type Speaks struct {
	Shard format.Shard
	Epoch format.Epoch // 0 if it has heard none
	Node  uint32
}

// Code implements codec.Value.
func (m *Speaks) Code(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Node)
}
