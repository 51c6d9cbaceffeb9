package wire

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// These messages find the copies that a merge of disks must read, and tell of it. They travel as notices, which a node that does not know them ignores.
const (
	TopicAskCopies = 40
	TopicCopies    = 41
	TopicLastVoter = 42
	TopicUnvouched = 43
	TopicOwnNodes  = 47 // the sender's operator's NodeList
	TopicYourNodes = 48 // the receiver's, as the sender has saved it
)

// These pass revocations between nodes. Package access has their contents.
const (
	TopicAskRevoked = 60
	TopicRevoked    = 61
)

// TopicUnspent passes on what an archive said of old notes. Package chain has its contents.
const TopicUnspent = 62

// AskCopies asks a sibling which shards it has anything of. Its fields come back in the answer.
type AskCopies struct {
	Session uint64
	At      time.Duration // by the asker's clock
}

// Code implements codec.Value.
func (m *AskCopies) Code(c *codec.Coder) {
	at := uint64(m.At)
	codec.Uint(c, &m.Session)
	codec.Uint(c, &at)
	m.At = time.Duration(at)
}

// Copies lists a node's replicas of every kind, also those that are outranked or half copied.
type Copies struct {
	Asked  AskCopies
	Shards ShardSet
	Agrees bool // its administrator consents to a merge of too many old disks
}

// Code implements codec.Value.
func (m *Copies) Code(c *codec.Coder) {
	m.Asked.Code(c)
	m.Shards.Code(c)
	c.Bool(&m.Agrees)
}

// LastVoter tells another operator's node which of its siblings the sender last saw vote in a shard.
type LastVoter struct {
	Shard format.Shard
	Node  uint32
}

// Code implements codec.Value.
func (m *LastVoter) Code(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Node)
}

// A NodeList has the numbers of an operator's nodes that have not retired.
type NodeList []uint32

// Code implements codec.Value.
func (m *NodeList) Code(c *codec.Coder) { codec.Each(c, (*[]uint32)(m), format.MaxShards, codec.Uint) }

// Unvouched says that a shard has resumed from these operators' disks, which are more than may be lost and may all be old.
type Unvouched struct {
	Shard     format.Shard
	Operators OperatorSet
}

// Code implements codec.Value.
func (m *Unvouched) Code(c *codec.Coder) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Operators)
}
