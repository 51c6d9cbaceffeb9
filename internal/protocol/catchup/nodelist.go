package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A shard may have moved since a peer last saw who votes in it, and then only disks that are lost may know. So a node that
// votes tells its peers which nodes its operator has. They save that list, and give it to any of those nodes that does not vote.

// tellNodesEvery makes up for lost mail. A list that is new to a peer's process goes at once.
const tellNodesEvery = 10 * time.Second

// nodeLists is that exchange.
type nodeLists struct {
	own   []uint32                 // the operator's nodes that have not retired
	told  map[wire.NodeID]telling  // of that
	given map[wire.NodeID][]uint32 // back, by each peer
}

type telling struct {
	session uint64
	at      time.Duration
}

func (l *nodeLists) setOwn(nodes []uint32) {
	if !slices.Equal(nodes, l.own) {
		l.own = nodes
		clear(l.told)
	}
}

// tellOwnNodes keeps the list of a peer, beside which this node votes, up to date.
func (u *CatchUp) tellOwnNodes(to wire.NodeID) {
	last, session := u.lists.told[to], u.h.SessionOf(to)
	if len(u.lists.own) > 0 && session != 0 && (last.session != session || u.h.Now-last.at >= tellNodesEvery) && u.h.Reach(to) {
		u.lists.told[to] = telling{session, u.h.Now}
		u.notify(to, wire.TopicOwnNodes, (*wire.NodeList)(&u.lists.own))
	}
}

// onOwnNodes saves another operator's list. It adds the last voters, since the sender may have lost its own list.
func (u *CatchUp) onOwnNodes(operator uint8, nodes []uint32) {
	if len(u.h.Met(operator)) > 1 {
		for s := range u.h.Shards {
			if last := u.lastVoter(u.of(s), operator); last != nil {
				nodes = append(nodes, uint32(*last))
			}
		}
	}
	u.saveNodes(operator, nodes)
}

// savedNodes returns another operator's list, or nothing if it has never given one.
func (u *CatchUp) savedNodes(operator uint8) (nodes wire.NodeList) {
	u.h.Disk.Load(host.NodeListKey(operator), &nodes)
	return nodes
}

func (u *CatchUp) saveNodes(operator uint8, nodes wire.NodeList) {
	nodes = sortedSet(nodes)
	if !slices.Equal(nodes, u.savedNodes(operator)) {
		u.h.Disk.Save(host.NodeListKey(operator), &nodes)
	}
}

// listNode adds a node to its operator's list, if there is one.
func (u *CatchUp) listNode(node wire.NodeID) {
	if nodes := u.savedNodes(node.Operator); len(nodes) > 0 {
		u.saveNodes(node.Operator, append(nodes, node.Index))
	}
}

func (u *CatchUp) giveNodesBack(to wire.NodeID) {
	if nodes := u.savedNodes(to.Operator); len(nodes) > 0 {
		u.notify(to, wire.TopicYourNodes, &nodes)
	}
}

// listedBy returns the siblings that a peer has on its list.
func (u *CatchUp) listedBy(peer wire.NodeID) []uint32 { return u.siblingsAmong(u.lists.given[peer]) }

// A Company is what the other operators remember of this node's siblings.
type Company struct {
	Siblings []uint32 // that any of them lists
	None     bool     // all of them answer, none lists another node, and enough have a list to meet every majority
}

// Company asks the peers in a shard, and judges by what they have lately said.
func (u *CatchUp) Company(id format.Shard) (c Company) {
	var listing wire.OperatorSet
	all := true
	for operator := range wire.AllOperators(u.h.Net).Without(u.h.Self.Operator).All {
		home := u.h.Home(operator, id)
		all = u.h.Word(home, id).Told && all
		c.Siblings = sortedSet(c.Siblings, u.listedBy(home))
		if len(u.lists.given[home]) > 0 {
			listing = listing.With(operator)
		}
	}
	c.None = all && !u.reachesOut(c.Siblings) && u.meetsEveryMajority(listing)
	return c
}

func sortedSet(lists ...[]uint32) []uint32 {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}
