package revoke

// Fetch reads all of a peer's lists that differ from this set's, and reports whether it came to their end.
// Each call of ask shows the peer some digests, takes in the entries that it answers with, and returns that answer.
//
// It shows what it has been sent in place of this set's own digests, so that it ends even if the peer lacks entries and cannot take them.
func (s *Set) Fetch(ask func(Digests) (*Offer, bool)) bool {
	var sent Digests
	seen, shown := map[Name]bool{}, s.Digests()
	for {
		answer, answered := ask(shown)
		if !answered {
			return false
		}
		for _, e := range answer.Entries {
			if !seen[e.Name] && s.Has(e.Name) {
				seen[e.Name] = true
				sent.add(e.Name)
			}
		}
		before := shown
		shown = s.Digests()
		for operator := range shown {
			if shown[operator] != answer.Digests[operator] {
				shown[operator] = sent[operator]
			}
		}
		if shown == answer.Digests {
			return true
		}
		if shown == before { // nothing new came, so the caller had better pause
			return false
		}
	}
}
