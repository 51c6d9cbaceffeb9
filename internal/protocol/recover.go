package protocol

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
)

// SetSiblings gives the numbers of all the operator's nodes that may hold data, whether they run or not.
// A merge of disks reads their copies too. The other operators keep the list, less those that have retired.
func (c *Core) SetSiblings(numbers []uint32, retired ...uint32) {
	c.catchUp.SetSiblings(numbers, retired)
}

// Company says which siblings the other operators remember this node to have.
func (c *Core) Company(shard format.Shard) catchup.Company { return c.catchUp.Company(shard) }

// Recovery says what a merge of too many old disks waits for, or returns nil if this node has not agreed to one.
func (c *Core) Recovery() *catchup.Recovery { return c.catchUp.Recovery() }

// Unvouched describes the shards that have resumed from too many disks that may be old, or returns nil.
func (c *Core) Unvouched() *catchup.Unvouched { return c.catchUp.Unvouched() }

// HeldElsewhere reports whether a disk that this node has lost can hold nothing that the network lacks.
func (c *Core) HeldElsewhere() bool { return c.catchUp.HeldElsewhere() }

// Successor returns the number of the node that has outranked a replica, once a peer has told.
func (c *Core) Successor(s *host.Replica) (node uint32, told bool) { return c.h.Successor(s) }

// LastSpoken returns the operator's newest epoch in a shard that a peer has told of, or 0.
func (c *Core) LastSpoken(shard format.Shard) format.Epoch { return c.h.LastSpoken(shard) }

// GivenUp returns the shards whose copies this process has erased, since a recovery had given them up.
func (c *Core) GivenUp() wire.ShardSet { return c.catchUp.GivenUp() }
