package sim

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// The world's network knows of every handover at once, and the oracle and the clients use it.
// Each node has a network of its own, which learns from its peers as package peer has it.

// HandOver has a majority of the other operators give a seat to a new key. No node knows of it before TakeSeat or UpdateFile.
func (w *World) HandOver(seat uint8) {
	key := w.NewKey()
	h := format.Handover{Generation: uint32(w.Net.Generation() + 1), Seat: seat, Holder: format.Operator{Key: key.Address()}}
	for _, signer := range w.Rand.Perm(w.Operators) {
		if signer != int(seat) && len(h.Consents) < w.Net.Majority() {
			h.Sign(w.Net, w.keys[signer])
		}
	}
	if err := w.Net.Adopt(h); err != nil {
		panic(err)
	}
	w.keys[seat] = key
	w.Counts["handover"]++
	w.Logf("HANDOVER %d of seat %d", h.Generation, seat)
}

// TakeSeat crashes the node, and gives it its seat's present key and network file. It keeps its disk.
func (n *Node) TakeSeat() {
	n.UpdateFile()
	n.key = n.w.keys[n.ID.Operator]
}

// UpdateFile crashes the node, and gives it a network file with every handover.
func (n *Node) UpdateFile() {
	n.Crash()
	n.file = n.w.Net.Handovers()
	n.readFile()
}

// LoseHandoversFile crashes the node, and takes away the copy of its handovers beside its store.
func (n *Node) LoseHandoversFile() {
	n.Crash()
	n.readFile()
}

// readFile forgets the handovers that the node has learnt from its peers.
func (n *Node) readFile() {
	n.net = n.w.Net.AsFounded()
	n.adopt(n.file)
}

func (n *Node) adopt(handovers format.Handovers) {
	if err := n.net.Adopt(handovers[min(len(handovers), n.net.Generation()):]...); err != nil {
		oracle.Fail("bad handover", "node %v rejects a handover: %v", n, err)
	}
}

// Network returns the network as far as the node knows it.
func (n *Node) Network() *format.Network { return n.net }

// Retired reports whether the node's key has been replaced. The node itself may not know.
func (n *Node) Retired() bool { return n.key.Address() != n.w.keys[n.ID.Operator].Address() }

// A postmark is what the connection under an envelope proves and tells.
type postmark struct {
	sender, dialled format.Address
	since           uint32 // the generation in which the sender's key took its seat
	handovers       format.Handovers
}

func (n *Node) postmark(to *Node) postmark {
	return postmark{
		sender: n.key.Address(), dialled: n.net.Tenure(int(to.ID.Operator)).Key,
		since: n.net.Tenure(int(n.ID.Operator)).Since, handovers: n.net.Handovers(),
	}
}

// admits reports whether a connection with this postmark would open, and learns what it tells.
func (n *Node) admits(p postmark) bool {
	if p.dialled != n.key.Address() {
		return false
	}
	if int(p.since) == n.net.Generation()+1 { // the hello's own handover
		n.adopt(p.handovers[:p.since])
	}
	if !n.net.InOffice(p.sender) {
		n.w.Counts["mail from a key with no seat"]++
		return false
	}
	n.adopt(p.handovers)
	if n.net.Generation() < n.w.Net.Generation() {
		n.w.Counts["mail between nodes that lack a handover"]++
	}
	return true
}
