package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A transition is one that a writer has submitted.
type transition struct {
	*format.Transition
	attempts int          // submits that reached a node, and were not declined
	claim    format.Claim // the highest that it was submitted under
	stored   bool
	voters   []format.Attestation      // of the first certificate that covered it
	needs    map[format.Address]uint64 // once committed: what the chain has consumed of its own account's outputs
}

// A fence is the promise of a Claimed: no older writer's transition commits past head.
type fence struct {
	claim format.Claim
	head  uint64
}

type chainTruth struct {
	name    format.Address
	log     []*transition   // committed
	account *format.Account // the version that the log follows
	fences  []fence
	letGo   uint64 // the notes that were consumed up to this transition need not be kept

	saidFarewell bool // an amendment has removed its desk, and named its head
}

func (o *Oracle) chain(name format.Address) *chainTruth {
	if o.chains[name] == nil {
		o.chains[name] = &chainTruth{name: name}
		o.chainList = append(o.chainList, o.chains[name])
	}
	return o.chains[name]
}

func (c *chainTruth) head() uint64 { return uint64(len(c.log)) }

// Head returns the number of a chain's last transition that any node has certified.
func (o *Oracle) Head(name format.Address) uint64 { return o.chain(name).head() }

// Committed returns a committed transition, or nil.
func (o *Oracle) Committed(name format.Address, number uint64) *format.Transition {
	if c := o.chain(name); number > 0 && number <= c.head() {
		return c.log[number-1].Transition
	}
	return nil
}

func (o *Oracle) submitted(hash format.Hash) *transition {
	t := o.transitions[hash]
	if t == nil {
		Fail("invented transition", "nobody submitted transition %s", Short(hash))
	}
	return t
}

// stored checks a chain's new durable record.
func (o *Oracle) stored(r *Replica, name format.Address) {
	s := r.Chain(name)
	if s.Tail.Number > 0 {
		t := o.submitted(s.Tail.Hash)
		t.stored = true
		t.checkAttempts()
	}
	if s.Committed > 0 {
		o.Certified(&r.chains.Stretch(name, s.Committed+1).Certificate)
	}
	o.checkKept(o.chain(name))
}

func (t *transition) checkAttempts() {
	if t.stored && t.attempts == 0 {
		Fail("refused transition stored", "every submit of transition %d of %s was declined", t.Number, Short(t.Partition))
	}
}

// Certified takes a certificate that a node has made.
func (o *Oracle) Certified(cert *format.Certificate) {
	c := o.chain(cert.Partition)
	if cert.Number > c.head() {
		if err := cert.Verify(o.net); err != nil {
			Fail("bad certificate", "for transition %d of %s: %v", cert.Number, Short(c.name), err)
		}
		defer o.checkKept(c)
		defer func(before uint64) {
			for _, t := range c.log[before:] {
				t.voters = cert.Proof
			}
		}(c.head())
	}
	o.extend(c, cert.Number, cert.Hash)
}

func (o *Oracle) extend(c *chainTruth, number uint64, hash format.Hash) {
	if number == 0 {
		return
	}
	t := o.submitted(hash)
	switch {
	case t.Number != number || t.Partition != c.name:
		Fail("gap", "transition %d of %s is committed as %d of %s", t.Number, Short(t.Partition), number, Short(c.name))
	case number > c.head():
		o.extend(c, number-1, t.Previous)
		o.commit(c, t)
	case c.log[number-1] != t:
		Fail("fork", "%s has committed %s and %s as transition %d", Short(c.name), Short(c.log[number-1].Hash(o.net)), Short(hash), number)
	}
}

func (o *Oracle) commit(c *chainTruth, t *transition) {
	t.stored = true
	t.checkAttempts()
	c.log = append(c.log, t)
	c.letGo = max(c.letGo, t.KeepsAfter())
	for _, f := range c.fences {
		f.check(t)
	}
	for _, id := range t.Consumed {
		n := o.notes[id]
		if n == nil || n.To != c.name || n.entries == 0 {
			Fail("unknown note consumed", "transition %d of %s consumes %s, which was never in its mailbox", t.Number, Short(c.name), Short(id))
		}
		if n.consumer > 0 {
			Fail("consumed twice", "transitions %d and %d of %s consume note %s", n.consumer, t.Number, Short(c.name), Short(id))
		}
		n.consumer = t.Number
		n.checkBounce()
	}
	o.checkMarks(c, t)
	c.checkCustody(t)
	o.checkAmendment(t)
	o.checkStill(o.Committed(c.name, t.Number))
	o.checkOrders(t)
	for i := range t.Outputs {
		o.note(&t.Outputs[i])
	}
}

func (f fence) check(t *transition) {
	if t.Number > f.head && (t.claim.Compare(f.claim) < 0 || f.claim == format.Closing) {
		Fail("fenced writer committed", "transition %d of %s has claim %v, after claim %v held at %d", t.Number, Short(t.Partition), t.claim, f.claim, f.head)
	}
}

// checkMarks works out a transition's dependencies from the notes themselves.
func (o *Oracle) checkMarks(c *chainTruth, t *transition) {
	first := c.log[0]
	if t.Account != first.Account {
		Fail("account changed", "in transition %d of %s", t.Number, Short(c.name))
	}
	if first.Binding == nil {
		return
	}
	account := o.followed(c, t)
	t.needs = map[format.Address]uint64{}
	if t.Number > 1 {
		for partition, number := range c.log[t.Number-2].needs {
			t.needs[partition] = number
		}
	}
	for _, id := range t.Consumed {
		if s := o.notes[id].Stamp; s != nil && s.Account == t.Account {
			t.needs[s.Partition] = max(t.needs[s.Partition], s.Number)
		}
	}
	unmarked := slices.ContainsFunc(o.account(account).Partitions, func(p format.Address) bool { return t.needs[p] > 0 && account.Index(p) < 0 })
	if unmarked || !slices.EqualFunc(t.Marks, account.Partitions, func(mark uint64, p format.Address) bool { return mark == t.needs[p] }) {
		Fail("wrong marks", "transition %d of %s has marks %v", t.Number, Short(c.name), t.Marks)
	}
}

func (o *Oracle) checkKept(c *chainTruth) {
	if c.head() == 0 {
		return
	}
	hash := c.log[c.head()-1].Hash(o.net)
	if lacking := o.deniers(o.net.ShardOf(c.name), func(r *Replica) bool { return r.Entry(c.name, c.head()) == hash }); lacking != nil {
		Fail("commit lost", "transition %d of %s is committed, and operators %v vote without it", c.head(), Short(c.name), lacking)
	}
}

func (o *Oracle) checkStretch(s *format.Stretch, name format.Address) {
	if len(s.Headers) == 0 {
		return
	}
	if err := s.Verify(o.net, name); err != nil {
		Fail("bad certificate", "a stretch of %s: %v", Short(name), err)
	}
	o.Certified(&s.Certificate)
}
