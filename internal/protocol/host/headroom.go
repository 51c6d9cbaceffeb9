package host

// Headroom is the credit that the majority has left.
func (h *Host) Headroom() int {
	h.measure()
	if p := h.flow.pacer; p != nil {
		return h.credit(p) - p.owed() - h.flow.unsent
	}
	return h.Fit(mostCredit)
}
