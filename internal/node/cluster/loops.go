package cluster

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// An ownLoop is how one of this node's loops stands. The cluster's lock guards it.
type ownLoop struct {
	planner    *placement.Planner
	standing   standing
	misplaced  wire.OperatorSet // whose layouts seem wrong
	replicas   int
	voting     bool
	handedOver bool // while the node retires
}

func (c *Cluster) addLoops(count int) {
	c.own = []*ownLoop{{planner: &c.planner}}
	for k := 1; k < count; k++ {
		c.own = append(c.own, &ownLoop{planner: c.planner.Mate(wire.LoopNumber(c.Self.Index, k))})
	}
}

func (c *Cluster) loopOf(core *protocol.Core) *ownLoop { return c.own[wire.LoopOf(core.Self().Index)] }

// isOwn reports whether a number is that of a loop of this node.
func (c *Cluster) isOwn(number uint32) bool { return wire.NodeOf(number) == c.Self.Index }

// ownCard is what this node tells its siblings, but for the end of its retirement. The caller holds the lock.
func (c *Cluster) ownCard() memberCard {
	return memberCard{Member: placement.Member{Address: c.Advertise, Retiring: c.retiring}, Loops: uint8(len(c.own)), Resting: uint8(len(c.own) - c.Working)}
}

// setMembers makes a member of each loop on a node's card, and of no other loop of that node. The caller holds the lock.
func (c *Cluster) setMembers(node uint32, card memberCard) {
	c.dropMembers(node)
	for k, number := range card.numbers(node) {
		member := card.Member
		member.Resting, member.Retired = k > 0 && k >= int(card.Loops)-int(card.Resting), card.Emptied
		c.members[number] = member
	}
}

func (c *Cluster) dropMembers(node uint32) {
	for _, number := range allLoops(node) {
		delete(c.members, number)
	}
}

// allLoops returns the numbers of all the loops that a node may have.
func allLoops(node uint32) (numbers []uint32) {
	if node > wire.MaxSplitNode {
		return []uint32{node}
	}
	for k := range wire.MaxLoops {
		numbers = append(numbers, wire.LoopNumber(node, k))
	}
	return numbers
}

// numbers returns those of the loops on a node's card.
func (m memberCard) numbers(node uint32) []uint32 {
	all := allLoops(node)
	return all[:min(max(int(m.Loops), 1), len(all))]
}

// setHomes tells every loop where an operator's shards are.
func (c *Cluster) setHomes(operator uint8, homes []uint32) {
	c.loops.Post(func(core *protocol.Core) { core.SetHomes(operator, homes) })
}

// route notes which loop takes each shard's calls. Those for another node's shard go through
// the loop in its holder's place, so that each loop needs one link to that node. The caller holds the lock.
func (c *Cluster) route() {
	routes := make([]uint8, len(c.planner.Table))
	for shard, held := range c.planner.Table {
		if k := wire.LoopOf(held.Node); c.isOwn(held.Node) && k < len(c.own) {
			routes[shard] = uint8(k)
		} else {
			routes[shard] = uint8(k % c.Working)
		}
	}
	c.routes.Store(&routes)
}

// LoopFor returns the place of the loop that takes a shard's calls. Any goroutine may ask, and none waits.
func (c *Cluster) LoopFor(shard format.Shard) int { return int((*c.routes.Load())[shard]) }

// takenByMate reports whether another loop of this node is to hold a shard. The caller holds the lock.
func (c *Cluster) takenByMate(of *ownLoop, shard format.Shard) bool {
	return slices.ContainsFunc(c.own, func(mate *ownLoop) bool { return mate != of && mate.planner.Ordered(shard) })
}
