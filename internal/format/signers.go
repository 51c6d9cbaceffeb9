package format

// leastBatch is how many signatures it takes for checking them together to be quicker.
const leastBatch = 4

// CheckSigners checks wallets' signatures together, so that each one's Check need not. If any is
// bad it learns nothing, and their Checks find which. Desks are left out: they have tables, which are quicker.
func CheckSigners(net *Network, transitions []*Transition) {
	if len(transitions) < leastBatch {
		return
	}
	wallets, signed := make([]*Transition, 0, len(transitions)), make([]Signed, 0, len(transitions))
	for _, t := range transitions {
		if t.Account == (Hash{}) && !t.Amends() {
			wallets, signed = append(wallets, t), append(signed, Signed{t.Partition, t.Hash(net), t.Signature})
		}
	}
	if len(signed) < leastBatch || !net.VerifyAll(signed) {
		return
	}
	for _, t := range wallets {
		t.signed = true
	}
}
