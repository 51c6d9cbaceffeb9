package fold

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	foldEvery    = 50 * time.Millisecond // between an account's roots, under load
	turnLength   = 20 * time.Millisecond // that each operator leaves to the one before it
	gatherFor    = 100 * time.Millisecond
	gatherAtMost = time.Second // from a node that is only slow
	proposeAgain = 400 * time.Millisecond
	lookEvery    = 5 * time.Second // for news that was lost, while the account is in use

	// A fold takes a chain's headers up to the first certificate past so many. A count of certificates
	// would let a desk outrun the roots, since one is kept for every few of its large transitions.
	headersAtOnce = 256
)

// proposer is one replica's work on an account's next root. Turns only save work:
// any number of proposers may run at once.
type proposer struct {
	heads  []uint64 // the highest committed number heard of, by partition
	looked time.Duration

	gathered []format.Stretch // while waiting for headers
	missing  map[int]bool
	proposal *proposal

	began, lastFold time.Duration // this replica's latest step, and anyone's
	behindSince     time.Duration
	ticking         bool

	counted int // leaves, among the rivals
}

type proposal struct {
	root      *format.Root
	statement format.Hash
	message   *wire.Propose
	sent      time.Duration
	signed    host.Tally[format.Attestation]
}

// Moved tells this operator's proposer that a chain has a new head.
func (as *Accounts) Moved(head *format.Header, descriptor *format.Account) {
	m := &wire.Moved{ID: head.Account, Partition: head.Partition, Number: head.Number}
	home := as.h.Home(as.h.Self.Operator, as.h.Net.ShardOf(m.ID))
	if home == as.h.Self || !as.told[m.ID] {
		m.Account = descriptor
	}
	if home != as.h.Self && !as.told[m.ID] {
		as.told[m.ID] = true
		as.h.After(time.Second, func() { delete(as.told, m.ID) })
	}
	as.h.SendNode(home, m)
}

// OnMoved takes the news of a head.
func (as *Accounts) OnMoved(m *wire.Moved) {
	if s := as.h.ShardOf(m.ID); s != nil && !as.postpones(s, m.ID, m.Account) {
		if a := as.getPaced(s, m.ID, m.Account); a != nil {
			a.hear(a.Account.Index(m.Partition), m.Number)
		}
	}
}

func (a *account) hear(i int, number uint64) {
	if i >= 0 && number > a.heads[i] {
		a.heads[i] = number
		a.wake()
	}
}

// lookAround asks for every head and amendment, in case news of one was lost.
func (a *account) lookAround() {
	a.looked = a.h.Now
	a.adopt(a.chains.Amended(a.id))
	for i := range a.Cut {
		a.askHeaders(i, 0)
	}
	a.wake()
}

func (a *account) askHeaders(i int, from uint64) {
	a.h.SendNode(a.holder(i), &wire.AskHeaders{ID: a.id, Partition: a.Account.Partitions[i], From: from})
}

// holder returns this operator's node for a partition.
func (a *account) holder(i int) wire.NodeID {
	return a.h.Home(a.h.Self.Operator, a.h.Net.ShardOf(a.Account.Partitions[i]))
}

// headersComing reports whether a node that has not answered is only slow. It most likely
// holds the busiest desk, and a cut without that would leave out all whom that has paid.
func (a *account) headersComing() (coming bool) {
	for i := range a.gathered {
		if a.missing[i] && !a.h.Received(a.holder(i), a.began) && a.h.KeepsUp(a.holder(i)) {
			coming = true
		}
	}
	return coming
}

// OnHeaders takes the answer to AskHeaders.
func (as *Accounts) OnHeaders(m *wire.Headers) {
	a := as.loaded[m.ID]
	if a == nil {
		return
	}
	i := a.Account.Index(m.Partition)
	a.hear(i, m.Head)
	if m.From > 0 && a.missing[i] {
		a.gathered[i] = m.Stretch
		delete(a.missing, i)
		if len(a.missing) == 0 {
			a.fold()
		}
	}
}

// behind reports whether this replica knows of anything that its published root lacks.
func (a *account) behind() bool {
	for i, head := range a.heads {
		if a.Published == nil || max(head, a.Cut.Number(i)) > a.Published.Number(i) {
			return true
		}
	}
	return false
}

func (a *account) wake() {
	if a.ticking {
		return
	}
	a.ticking, a.behindSince = true, a.h.Now
	a.compete(true)
	a.h.Repeat(turnLength/2, func() bool {
		a.ticking = !a.gone && a.behind()
		if !a.ticking || !a.shard.Current() {
			a.gathered, a.missing, a.proposal = nil, nil, nil
		} else {
			a.tick()
		}
		if !a.ticking {
			a.compete(false)
		}
		return a.ticking
	})
}

func (a *account) tick() {
	// The turn moves on with each root, so the operators share the work.
	operators := uint64(a.h.Operators())
	place := time.Duration((uint64(a.h.Self.Operator) + operators - rank(a.Published)%operators) % operators)
	switch waited := a.h.Now - a.began; {
	case a.proposal != nil && waited >= proposeAgain:
		a.h.AskAgain(a.shard, a.proposal.sent, a.proposal.signed.Missing(a.shard), a.proposal.message)
		a.began = a.h.Now
	case a.gathered != nil && (waited >= gatherAtMost || waited >= gatherFor && !a.headersComing()):
		a.fold() // a partition that this operator cannot read holds up nobody
	case a.proposal == nil && a.gathered == nil && a.h.Now >= max(a.lastFold+a.pause(), a.behindSince)+place*a.turn():
		a.gather()
	}
	a.retry()
}

func (a *account) fold() {
	a.join(trim(a.Cut, a.gathered))
	a.gathered, a.missing = nil, nil
	a.propose()
}

// trim returns the highest consistent cut from base up to the ends of the
// stretches. It works down from them, since chasing dependencies up never ends under load.
func trim(base wire.Cut, stretches []format.Stretch) wire.Cut {
	cut, leaves := slices.Clone(base), make([]format.Leaf, len(base))
	lower := func(i, count int) { // to the first count headers of the stretch
		if s := stretches[i]; count > 0 && s.Headers[count-1].Number > base.Number(i) {
			cut[i] = format.Stretch{Headers: s.Headers[count-1:], Certificate: s.Certificate}
		} else {
			cut[i] = base[i]
		}
		leaves[i].Number = cut.Number(i)
	}
	for i, s := range stretches {
		lower(i, len(s.Headers))
	}
	for again := true; again; {
		again = false
		for i, s := range stretches {
			for cut.Number(i) > base.Number(i) && !cut[i].Headers[0].Within(leaves) {
				lower(i, len(s.Headers)-len(cut[i].Headers))
				again = true
			}
		}
	}
	return cut
}

// propose asks everyone to sign the accepted cut, unless it is published already.
func (a *account) propose() {
	root := a.Cut.Root(a.h.Net, &a.Account)
	a.proposal = nil
	if rank(root) <= rank(a.Published) {
		return
	}
	a.began = a.h.Now
	a.proposal = &proposal{
		sent: a.h.Now, root: root, statement: root.Statement(a.h.Net),
		message: &wire.Propose{AccountState: wire.AccountState{Account: a.Account, Cut: a.Cut}},
	}
	a.h.Ask(a.shard, host.All, a.proposal.message)
}

// retry replaces a proposal that another has overtaken by their maximum. It
// adds no fresh heads, so rival proposers meet after a few rounds.
func (a *account) retry() {
	p := a.proposal
	if p == nil {
		return
	}
	if rank(p.root) <= rank(a.Published) {
		a.proposal = nil
		return
	}
	if a.h.Now-p.sent < 2*a.givesWay() {
		return
	}
	for i := range a.Cut {
		if a.Cut.Number(i) > p.root.Number(i) {
			a.propose()
			return
		}
	}
}

// OnAccepted counts a signature, and publishes the root once a majority has signed.
func (as *Accounts) OnAccepted(from host.Source, m *wire.Accepted) {
	a := as.loaded[m.ID]
	if a == nil || a.proposal == nil || a.proposal.statement != m.Statement {
		return
	}
	p := a.proposal
	p.signed.Add(from, m.Attestation)
	p.root.Proof = p.signed.Quorum(a.shard)
	if p.root.Proof != nil && !as.h.Coherent(p.root.Proof, func() format.Hash { return p.statement }) {
		a.propose() // for fresh signatures
		return
	}
	if p.root.Proof != nil {
		a.proposal = nil
		a.publish(p.root)
		as.h.Broadcast(a.shard, as.h.Others, a.news())
	}
}

func (a *account) news() *wire.AccountState {
	return &wire.AccountState{Account: a.Account, Published: a.Published}
}

// RootAge is the longest that an account has been without a new root while it needs one.
func (as *Accounts) RootAge() (age time.Duration) {
	for _, a := range as.loaded {
		if a.ticking {
			age = max(age, as.h.Now-a.behindSince)
		}
	}
	return age
}
