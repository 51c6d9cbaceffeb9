package oracle

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Session is what the oracle remembers of one client.
type Session struct{ pass *pass }

// A pass is a series of fetches that began with a zero cursor.
type pass struct {
	owed []*note // saved before it began
	seen map[format.NoteID]bool
	next wire.Cursor
}

// A Call is a request that has reached a node. Reads are held to the moments
// at which they arrive and their replies leave, the tightest that a client could see.
type Call struct {
	o        *Oracle
	key      format.Address
	body     codec.Value
	pass     *pass
	outdated bool   // its key had been replaced when it arrived, or was never the desk's
	outsider bool   // it reads an account that had shut its key out when it arrived
	floor    uint64 // what was true when it arrived: a head, a height, 1 for a consumed note, or its progress
	answers  map[format.NoteID]bool
	owed     map[format.NoteID]int  // answers that the client still awaits
	doubted  map[format.NoteID]bool // by a forwarder
}

// Arrived takes a request that has passed wire's Check.
func (o *Oracle) Arrived(s *Session, holder format.Key, body codec.Value) *Call {
	key := holder.Address()
	c := &Call{o: o, key: key, body: body, answers: map[format.NoteID]bool{}, owed: map[format.NoteID]int{}, doubted: map[format.NoteID]bool{}}
	c.outdated = o.outdated(holder)
	c.outsider = o.outsider(holder, body)
	for _, id := range subjects(body) {
		c.owed[id]++
	}
	switch m := body.(type) {
	case *wire.Send:
		for i := range m.Notes {
			o.note(&m.Notes[i]).attempts++
		}
	case *wire.Submit:
		hash := m.Transition.Hash(o.net)
		if o.transitions[hash] == nil {
			o.transitions[hash] = &transition{Transition: m.Transition}
		}
		t := o.transitions[hash]
		t.attempts++
		if m.Claim.Compare(t.claim) > 0 {
			t.claim = m.Claim
		}
	case *wire.Fetch:
		if m.Cursor == (wire.Cursor{}) {
			s.pass, c.floor = o.newPass(key), o.Head(key)
		}
		if s.pass != nil && s.pass.next == m.Cursor {
			c.pass = s.pass
		}
	case *wire.ReadKept:
		c.floor = o.Head(key)
	case *wire.ReadChain:
		c.floor = o.Head(m.Partition)
	case *wire.ReadRoot:
		c.floor = o.account(&m.Account).read
	case *wire.Lookup:
		if o.Consumed(m.Note) && o.notes[m.Note].To == m.Mailbox || o.signerIsOut(m) {
			c.floor = 1
		}
	case *wire.Search:
		c.floor = o.progress(m)
	}
	return c
}

func (o *Oracle) newPass(mailbox format.Address) *pass {
	p := &pass{seen: map[format.NoteID]bool{}}
	for _, n := range o.saved {
		if n.To == mailbox && n.consumer == 0 {
			p.owed = append(p.owed, n)
		}
	}
	return p
}

// Answered takes a reply as it leaves the node that made it.
func (c *Call) Answered(by *Replica, reply codec.Value) {
	o := c.o
	c.checkCustody(reply)
	c.checkMember(reply)
	switch m := reply.(type) {
	case *wire.Problem:
		c.problem(m)
	case *wire.Receipts:
		for _, saved := range m.Notes {
			if err := (&format.Receipt{Path: saved.Path, Proof: m.Proof}).Verify(o.net, saved.ID); err != nil {
				Fail("bad receipt", "for note %s: %v", Short(saved.ID), err)
			}
			c.answer(saved.ID, false)
			o.vouched(o.notes[saved.ID])
		}
	case *format.Stretch:
		c.answer(format.NoteID{}, false)
		if len(m.Headers) == 0 || m.Headers[0].Number != c.body.(*wire.Submit).Transition.Number {
			Fail("wrong reply", "a submit is answered by a stretch that starts elsewhere")
		}
		o.checkStretch(m, c.body.(*wire.Submit).Transition.Partition)
	case *wire.Claimed:
		c.claimed(m)
	case *wire.Page:
		if _, fetch := c.body.(*wire.Fetch); fetch {
			c.page(m)
		}
	case *wire.KeptPage:
		c.keptPage(m)
	case *wire.History:
		c.history(by, m)
	case *format.Root:
		a := o.account(&c.body.(*wire.ReadRoot).Account)
		o.publish(a, m)
		if m.Height() < c.floor {
			Fail("root went back", "a read returned height %d, after another had returned %d", m.Height(), c.floor)
		}
		a.read = max(a.read, m.Height())
	case *wire.Found:
		c.found(m)
	case *wire.Fate:
		if q := c.body.(*wire.Lookup); m.Consumed && !o.Consumed(q.Note) && !o.signerIsOut(q) || !m.Consumed && c.floor > 0 {
			Fail("stale read", "a lookup of note %s says consumed: %t", Short(q.Note), m.Consumed)
		}
	}
}

// history holds a read to the chain's true head. Only a wallet that asks for a head to presume gets one
// operator's word, which must be all that its disk has. The writer's answers are judged like any other's.
func (c *Call) history(by *Replica, m *wire.History) {
	read := c.body.(*wire.ReadChain)
	c.o.checkStretch(&m.Stretch, read.Partition)
	if read.From == wire.FromSnapshot && read.Partition == c.key && c.o.lone(read.Partition, m.Head) {
		c.floor = min(c.floor, by.Chain(read.Partition).Committed)
	}
	c.fresh("a chain's head", m.Head)
}

// lone reports whether a chain had neither an account nor a recovery key after a transition.
func (o *Oracle) lone(name format.Address, number uint64) bool {
	t := o.Committed(name, number)
	return t == nil || t.Account == format.Hash{} && t.Public().Custody == format.Custody{}
}

func (c *Call) fresh(what string, got uint64) {
	if got < c.floor {
		Fail("stale read", "%s is %d, and was %d before the read began", what, got, c.floor)
	}
}

// answer reports whether this is the first answer about a note, or with a zero id about the call.
func (c *Call) answer(id format.NoteID, declined bool) bool {
	before, again := c.answers[id]
	c.answers[id] = declined
	if again && before != declined {
		Fail("two answers", "an attempt was both declined and admitted")
	}
	return !again
}

func (c *Call) problem(p *wire.Problem) {
	declined := p.Reason != wire.InDoubt
	switch m := c.body.(type) {
	case *wire.Send:
		for _, id := range p.Notes {
			if n := c.o.notes[id]; c.answer(id, declined) && declined {
				n.attempts--
				n.checkAttempts()
			}
		}
	case *wire.Submit:
		if t := c.o.transitions[m.Transition.Hash(c.o.net)]; c.answer(format.NoteID{}, declined) && declined {
			t.attempts--
			t.checkAttempts()
		}
	}
}

func (c *Call) claimed(m *wire.Claimed) {
	name, claim := c.claim()
	c.o.checkStretch(&m.Head, name)
	truth, f := c.o.chain(name), fence{claim, m.Head.Certificate.Number}
	truth.fences = append(truth.fences, f)
	for _, t := range truth.log {
		f.check(t)
	}
}

func (c *Call) page(m *wire.Page) {
	for _, run := range m.Runs {
		c.fresh("the number of a mailbox's page", m.Number)
		for i := range run.Notes {
			n := c.o.known(&run.Notes[i])
			if n.To != c.key || n.consumer > 0 && n.consumer <= m.Number {
				Fail("wrong note delivered", "note %s is another mailbox's, or was consumed by %d <= %d", Short(n.ID), n.consumer, m.Number)
			}
			c.o.vouched(n)
			if c.pass != nil {
				c.pass.seen[n.ID] = true
			}
		}
	}
	for _, mark := range c.body.(*wire.Fetch).Seen.Skipped(m) {
		c.skipped(mark, m.Number)
	}
	if c.pass == nil {
		return
	}
	c.pass.next = m.Cursor
	if m.More {
		return
	}
	for _, n := range c.pass.owed {
		if !c.pass.seen[n.ID] && n.consumer == 0 {
			Fail("note skipped", "a fetch lacks note %s, which was saved before it began", Short(n.ID))
		}
	}
}

// skipped judges a page's word that a note which the caller has seen is still in the mailbox.
func (c *Call) skipped(mark format.NoteMark, number uint64) {
	c.fresh("the number of a mailbox's page", number)
	for id, n := range c.o.notes {
		if n.To == c.key && id.Mark() == mark {
			if c.pass != nil {
				c.pass.seen[id] = true
			}
			return
		}
	}
	Fail("wrong note delivered", "a page skips %x, which is no note of its mailbox", mark)
}
