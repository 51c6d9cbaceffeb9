package swarm

import "noterelay.example/noterelay/internal/sim"

// handOver gives the operator's seat to a new key. Each of its nodes runs on with the old one for a while.
// The new holder keeps the disks, as when a key is rotated, or begins with an empty one, or on another node.
func (o *operator) handOver(first *sim.Node) {
	o.HandOver(o.id)
	for _, n := range o.nodes {
		o.undo(func() { o.takeSeat(n) })
	}
	switch o.Rand.IntN(4) {
	case 0:
		o.takeSeat(first)
	case 1:
		first.TakeSeat()
		o.wipe(first)
		o.restart(first)
	case 2:
		o.takeSeat(first)
		for range o.shards {
			o.replace(first)
		}
	}
}

func (o *operator) takeSeat(n *sim.Node) {
	if n.Retired() {
		n.TakeSeat()
		o.start(n)
	}
}

// mendKeys is the administrator's part after handovers. A node that is one behind needs
// no help. One that is further behind may know none of its peers' keys.
func (o *operator) mendKeys(n *sim.Node) {
	if n.Retired() {
		n.TakeSeat()
	} else if n.Network().Generation() < o.Net.Generation()-1 {
		n.UpdateFile()
	}
}
