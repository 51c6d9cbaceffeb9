package host

import "noterelay.example/noterelay/internal/format"

// Coherent reports whether attestations that this node has gathered are by the keys of one generation, as
// a proof's must be. Each was by its seat's key when it came, and one handover changes one seat. So they
// can only fail, and are only verified again, once this process has lived through two handovers.
func (h *Host) Coherent(proof format.Proof, statement func() format.Hash) bool {
	return h.Net.Generation() < h.firstGeneration+2 || proof.Verify(h.Net, statement()) == nil
}
