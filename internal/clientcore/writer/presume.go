package writer

// A wallet comes online, writes once and leaves. A claim of its own would double the cost of that.
// So a new writer of a lone chain presumes that it knows the head: its folder's, or else the one that
// a single operator shows. It builds on that, and its claim rides on the first Submit.
//
// If that transition commits, its hash link proves that the head was right, and its voters hold the claim.
// Until then the head is only a guess, which justifies no refusal. Whatever goes wrong,
// the writer claims as any other does, so rivals cannot keep beating each other.

// Want has the writer get ready to write, if it has not. A payment does so too.
func (m *Machine) Want() { m.claim.wanted = true }

// wantFor gets ready for a payment. One with no key cannot be signed again once it is beaten, since no claim
// tells whether the winner has made it. So it is never staked on a guess.
func (m *Machine) wantFor(p *Payment) {
	if p.ID == "" {
		m.Claim()
	} else {
		m.Want()
	}
}

// Confirmed reports whether the writer is Writable, and operators have shown that it knows the head.
func (m *Machine) Confirmed() bool { return m.Writable() && !m.claim.presumed }

// presume begins a new writer without a claim of its own, and reports whether it could.
func (m *Machine) presume() bool {
	c := &m.claim
	if c.firm || m.Unchecked || len(m.pipeline) > 0 || !m.host.MayPresume() {
		return false
	}
	c.phase, c.presumed = caughtUp, true
	c.catchUp = &CatchUp{Head: m.host.Head().Number}
	if c.catchUp.Head == 0 {
		c.phase = peeking
		m.host.Peek(c.catchUp)
	}
	return true
}

// Peeked ends the host's Peek. Unless that found all that the writer must know, it claims and reads.
func (m *Machine) Peeked(enough bool) {
	m.claim.phase = caughtUp
	if !enough {
		m.claim.phase, m.claim.presumed = unclaimed, false
	}
}

// stopPresuming claims the chain if a caller needs that.
//
// So does a key that would begin the chain. Another folder may set its refusal aside,
// trusting that its own claim has fenced every writer that looked for one before.
func (m *Machine) stopPresuming() {
	c := &m.claim
	if c.presumed && c.phase == held && (c.firm || m.host.Head().Number == 0 && len(m.payments.byID) > 0) {
		m.claimAgain()
		c.probing = len(m.pipeline) == 0
	}
}
