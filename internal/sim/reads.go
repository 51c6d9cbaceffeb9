package sim

// RecordsRead counts the node's reads of its segments.
func (n *Node) RecordsRead() int { return n.disk.Records }
