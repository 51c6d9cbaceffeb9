package host

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// announceSeat has a seat's later holder probe a node that it has yet to hear from. That node may
// know only the old key, and then cannot reach this one. Only this one's mail tells it of the
// handover, and a replica that has kept its disk and holds nothing has no other mail to send.
func (h *Host) announceSeat(to wire.NodeID) {
	if h.peer(to).session == 0 && h.Net.Tenure(int(h.Self.Operator)).Since > 0 {
		h.Probe(to)
	}
}

// Coherent reports whether attestations that this node has gathered are by the keys of one generation, as
// a proof's must be. Each was by its seat's key when it came, and one handover changes one seat. So they
// can only fail, and are only verified again, once this process has lived through two handovers.
func (h *Host) Coherent(proof format.Proof, statement func() format.Hash) bool {
	return h.Net.Generation() < h.firstGeneration+2 || proof.Verify(h.Net, statement()) == nil
}
