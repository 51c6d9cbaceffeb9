package format

// leastBatch is how many signatures it takes for checking them together to be quicker.
const leastBatch = 3

// Signatures gathers wallets' signatures, to check them together. If any is bad that shows nothing,
// and the usual checks find which. The zero value is empty.
type Signatures struct {
	all  []Signed
	good []*bool
}

// Len counts them.
func (s *Signatures) Len() int { return len(s.all) }

func (s *Signatures) add(signed Signed, good *bool) {
	s.all = append(s.all, signed)
	s.good = append(s.good, good)
}

// AddTransition spares a transition's own Check its signature. Desks are left out: they have tables, which are quicker.
func (s *Signatures) AddTransition(net *Network, t *Transition) {
	if !t.signed && t.Account == (Hash{}) && !t.Amends() {
		s.add(Signed{t.Partition, t.Hash(net), t.Signature}, &t.signed)
	}
}

// AddCredential has Check set *accepted, if it shows that the challenge Accepts k.
func (s *Signatures) AddCredential(net *Network, x *Challenge, k *Credential, accepted *bool) {
	if k.Custody.Generation == 0 {
		s.add(Signed{k.Address, x.digest(net), k.Signature}, accepted)
	}
}

// Check checks them, and leaves none.
func (s *Signatures) Check(net *Network) {
	if len(s.all) >= leastBatch && net.VerifyAll(s.all) {
		for _, good := range s.good {
			*good = true
		}
	}
	clear(s.good)
	s.all, s.good = s.all[:0], s.good[:0]
}
