package check

import (
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

// A chain is what the record shows to be committed in one partition.
type chain struct {
	links  map[uint64]*link
	sorted []*link
	start  history.ChainStart
	read   bool // to its end, after the run
	end    uint64
}

// A link is one committed transition. The record may lack its header or its body.
type link struct {
	history.Step
	header *history.Commit
	body   *signed
}

// known reports whether the record shows what l consumed and paid.
func (l *link) known() bool { return l != nil && (l.body != nil || l.header != nil && l.header.Empty) }

// A fate is what became of a write. Of several attempts, the highest counts.
type fate uint8

const (
	refused fate = iota // its writer was told so
	beaten              // the chain went another way, or ended before it
	inDoubt
	saved
)

// signed is a transition, and what became of it.
type signed struct {
	*history.Transition // as first signed
	lastSigned          history.Time
	certified           history.Time // when its writer learnt that it was committed, or Never
	toldRefused         bool
	fate                fate
	spent               []*note // Consumed, with nil for an id that nobody sent
}

func (c *checker) chain(partition history.Party) *chain {
	if c.chains[partition] == nil {
		c.chains[partition] = &chain{links: map[uint64]*link{}, start: history.ChainStart{Partition: partition}}
	}
	return c.chains[partition]
}

func (c *checker) buildChains() {
	c.chains = map[history.Party]*chain{}
	c.indexSigned()
	for start := range c.rec.Starts.All() {
		c.chain(start.Partition).start = *start
	}
	for end := range c.rec.Ends.All() {
		ch := c.chain(end.Partition)
		ch.read, ch.end = true, max(ch.end, end.Number)
	}
	for header := range c.rec.Commits.All() {
		if l := c.commit(header.Step); l != nil {
			l.header = header
		}
	}
	c.applyVerdicts()
	for _, ch := range c.chains {
		c.followHashLinks(ch)
		ch.sorted = ch.inOrder()
		c.checkLength(ch)
		c.checkSigned(ch)
		c.report.Checked.Commits += len(ch.links)
	}
	for _, t := range c.signed {
		c.decide(t)
	}
}

func (ch *chain) inOrder() (links []*link) {
	for _, number := range slices.Sorted(maps.Keys(ch.links)) {
		links = append(links, ch.links[number])
	}
	return links
}

func (c *checker) indexSigned() {
	c.signed = make(map[history.Step]*signed, c.rec.Signed.Len())
	for t := range c.rec.Signed.All() {
		s := c.signed[t.Step]
		if s == nil {
			s = &signed{Transition: t, certified: history.Never}
			c.signed[t.Step] = s
		}
		if t.At < s.At {
			s.Transition = t
		}
		s.lastSigned = max(s.lastSigned, t.At)
	}
}

// commit notes that step is committed. It returns nil if a rival already is.
func (c *checker) commit(step history.Step) *link {
	ch := c.chain(step.Partition)
	l := ch.links[step.Number]
	if l == nil {
		l = &link{Step: step, body: c.signed[step]}
		ch.links[step.Number] = l
	}
	if l.Hash != step.Hash {
		c.violate(Fork, "%v is committed, and so is its rival with hash %v", l.Step, step.Hash)
		return nil
	}
	return l
}

func (c *checker) applyVerdicts() {
	for v := range c.rec.Verdicts.All() {
		switch t := c.signed[v.Step]; {
		case v.Outcome == history.Saved:
			c.commit(v.Step)
			if t != nil {
				t.certified = min(t.certified, v.At)
			}
		// To sign the very same transition after a refusal is a new write.
		case v.Outcome == history.Refused && t != nil && v.At >= t.lastSigned:
			t.toldRefused = true
		}
	}
}

// followHashLinks commits each header's predecessor, since a certificate covers the whole prefix.
func (c *checker) followHashLinks(ch *chain) {
	for _, l := range ch.inOrder() {
		switch {
		case l.header == nil:
		case l.Number > 1:
			c.commit(history.Step{Partition: l.Partition, Number: l.Number - 1, Hash: l.header.Previous})
		case l.Number == 0 || l.header.Previous != history.Hash{}:
			c.violate(Fork, "%v does not start from the empty chain", l.Step)
		}
	}
}

func (c *checker) checkLength(ch *chain) {
	if !ch.read {
		return
	}
	whole := ch.start.Number
	for _, l := range ch.sorted {
		if l.Number > ch.end {
			c.violate(LostCommit, "%v was certified, yet the chain ends at %d", l.Step, ch.end)
		} else if l.Number == whole+1 && l.header != nil {
			whole++
		}
	}
	if whole < ch.end {
		c.violate(Gap, "the chain of %v ends at %d, yet has no transition %d", ch.start.Partition, ch.end, whole+1)
	}
}

func (c *checker) checkSigned(ch *chain) {
	for _, l := range ch.sorted {
		if l.Number > ch.start.Number && l.header != nil && !l.known() {
			c.violate(Unsigned, "%v is committed, and no writer signed it", l.Step)
		}
	}
}

// fateOf says what the chains show of a transition.
func (c *checker) fateOf(step history.Step) fate {
	ch := c.chain(step.Partition)
	switch l := ch.links[step.Number]; {
	case l != nil && l.Hash == step.Hash:
		return saved
	case l != nil || ch.read && step.Number > ch.end:
		return beaten
	}
	return inDoubt
}

func (c *checker) decide(t *signed) {
	t.fate = c.fateOf(t.Step)
	switch {
	case !t.toldRefused:
	case t.fate == saved:
		c.violate(RefusedAppeared, "%v was refused, and is committed", t.Step)
	default:
		t.fate = refused
	}
}
