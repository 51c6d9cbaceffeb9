package check

import (
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

// A sweep walks an account's chains from one root to the next, and so visits each commit once.
type sweep struct {
	*checker
	place   map[history.Party]int // in the account
	members []*chain
	reached []uint64
	ledger  ledger
	owed    map[debt]int64
}

// checkCuts judges a chain of roots, lowest first.
func (c *checker) checkCuts(roots []root) {
	if len(roots) == 0 {
		return
	}
	s := c.newSweep(roots[0].Leaves)
	for _, ch := range s.members {
		s.checkMarks(ch)
	}
	balanced := !c.rec.Opaque
	for _, r := range roots {
		if !s.decidable(r) {
			c.report.Checked.Undecided++
			continue
		}
		s.advance(r)
		if held := s.ledger.held(); balanced && !held.Equal(s.ledger.owned) {
			c.violate(NotConserved, "%v holds %v, with %v in flight, and should hold %v", r, held, s.ledger.inFlight, s.ledger.owned)
			balanced = false // every later root would repeat the same error
		}
	}
}

func (c *checker) newSweep(leaves []history.Leaf) *sweep {
	s := &sweep{checker: c, place: map[history.Party]int{}, owed: map[debt]int64{}}
	for i, leaf := range leaves {
		ch := c.chain(leaf.Partition)
		s.place[leaf.Partition] = i
		s.members, s.reached = append(s.members, ch), append(s.reached, ch.start.Number)
		s.ledger.balances = append(s.ledger.balances, ch.start.Balances)
		s.ledger.owned.Add(ch.start.Balances...)
	}
	return s
}

// decidable reports whether the record shows every transition from the last root up to r.
func (s *sweep) decidable(r root) bool {
	for i, ch := range s.members {
		if r.Leaves[i].Number < s.reached[i] {
			return false
		}
		for number := s.reached[i]; number < r.Leaves[i].Number; number++ {
			if !ch.links[number+1].known() {
				return false
			}
		}
	}
	return true
}

func (s *sweep) advance(r root) {
	for i, ch := range s.members {
		for s.reached[i] < r.Leaves[i].Number {
			s.reached[i]++
			if t := ch.links[s.reached[i]].body; t != nil {
				s.include(t, r)
				s.checkBacking(t)
				s.ledger.balances[i] = t.Balances
			}
		}
	}
}

func (s *sweep) include(t *signed, r root) {
	for i := range t.Outputs {
		_, internal := s.place[t.Outputs[i].To]
		s.ledger.pay(&t.Outputs[i], internal)
	}
	discarded := setOf(t.Discarded)
	for _, n := range t.spent {
		if n == nil || n.consumer != t {
			continue // it brings no value, whatever the writer credited
		}
		payer, internal := s.payerOf(n)
		if internal && n.origin.Number > r.Leaves[payer].Number {
			s.violate(InconsistentCut, "%v includes %v, which consumed note %v, and not %v, which paid it", r, t.Step, n.ID, n.origin.Step)
			continue
		}
		s.ledger.consume(n.Note, internal, discarded[n.ID])
	}
}

// payerOf returns the place of the account's partition that paid n, if one did.
func (s *sweep) payerOf(n *note) (place int, internal bool) {
	if n != nil && n.origin != nil {
		place, internal = s.place[n.origin.Partition]
	}
	return place, internal
}

// checkMarks checks that each header's marks are the maximum of the previous ones and its notes' origins.
func (s *sweep) checkMarks(ch *chain) {
	for _, l := range ch.sorted {
		if l.header == nil || !l.known() {
			continue
		}
		want := make([]uint64, len(s.members))
		if previous := ch.links[l.Number-1]; previous != nil && previous.header != nil {
			copy(want, previous.header.Marks)
		} else if l.Number > 1 {
			continue
		}
		if l.body != nil {
			s.raiseMarks(want, l.body.spent)
		}
		if !slices.Equal(l.header.Marks, want) {
			s.violate(WrongMarks, "%v has the marks %v, and its notes' origins give %v", l.Step, l.header.Marks, want)
		}
	}
}

func (s *sweep) raiseMarks(marks []uint64, consumed []*note) {
	for _, n := range consumed {
		if payer, internal := s.payerOf(n); internal {
			marks[payer] = max(marks[payer], n.origin.Number)
		}
	}
}
