// Package placement decides which of an operator's nodes holds each shard.
//
// There is no master. Nodes gossip a Table of who holds what, and each works out
// from its own view what it should take: the Spread of the shards over the nodes,
// but for the Pins by which a Balancer evens out their load. Views may differ:
// epochs, not this package, keep two nodes from both speaking for a shard.
//
// Each loop of a node has a Planner, and counts as a node wherever the code does not tell the two apart.
package placement

import "slices"

// Spread returns the node that should hold each shard, by rendezvous hashing
// with bounded load. Adding or removing a node moves little else.
//
// The hash leaves the operator out. Operators whose nodes have the same numbers
// then place alike, so a node has four peers and its batches stay large.
func Spread(shards int, nodes []uint32) []uint32 {
	return spread(shards, nodes, (shards*9/8+len(nodes)-1)/len(nodes))
}

// spread gives no node more shards than the limit.
func spread(shards int, nodes []uint32, limit int) []uint32 {
	homes, load := make([]uint32, shards), make([]int, len(nodes))
	nodes = slices.Sorted(slices.Values(nodes))
	for shard := range homes {
		best, top := -1, uint64(0)
		for i, node := range nodes {
			if score := mix(uint64(shard)<<32 | uint64(node)); load[i] < limit && (best < 0 || score > top) {
				best, top = i, score
			}
		}
		homes[shard] = nodes[best]
		load[best]++
	}
	return homes
}

// mix is SplitMix64's step. It must never change, or nodes of two releases would disagree.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
