package wire

import "fmt"

// A node runs one or more loops. To the protocol each is a node of its own, with a store and a number of its own.
// Loop 0 has its node's number. The others have the top bit set, then their place in the node, and then the node's number.
const (
	MaxLoops = 8

	// MaxSplitNode is the highest number of a node that may have several loops.
	MaxSplitNode = 250_000_000

	loopFlag = 1 << 31
	nodeBits = 28
)

// LoopNumber returns the number of a node's kth loop.
func LoopNumber(node uint32, k int) uint32 {
	if k == 0 {
		return node
	}
	return loopFlag | uint32(k)<<nodeBits | node
}

// LoopOf returns a loop's place in its node.
func LoopOf(number uint32) int {
	if number&loopFlag == 0 || number%(1<<nodeBits) > MaxSplitNode {
		return 0
	}
	return int((number - loopFlag) >> nodeBits)
}

// NodeOf returns the number of a loop's node.
func NodeOf(number uint32) uint32 {
	if LoopOf(number) == 0 {
		return number
	}
	return number % (1 << nodeBits)
}

// Node returns the node that a loop belongs to.
func (n NodeID) Node() NodeID { return NodeID{n.Operator, NodeOf(n.Index)} }

// Loop returns the kth loop of a node.
func (n NodeID) Loop(k int) NodeID { return NodeID{n.Operator, LoopNumber(n.Index, k)} }

// LoopName names a loop for people, as in "node 3" or "loop 2 of node 3".
func LoopName(number uint32) string {
	if k := LoopOf(number); k > 0 {
		return fmt.Sprintf("loop %d of node %d", k, NodeOf(number))
	}
	return fmt.Sprint("node ", number)
}
