package chain

// barriers is the polls that wait for a chain to commit, oldest first. In an overload a teller's has tens of thousands.
type barriers struct {
	nonces []uint64
	listed map[uint64]bool
}

func (b *barriers) any() bool { return len(b.nonces) > 0 }

func (b *barriers) add(nonce uint64) {
	if b.listed == nil {
		b.listed = map[uint64]bool{}
	}
	if !b.listed[nonce] {
		b.nonces, b.listed[nonce] = append(b.nonces, nonce), true
	}
}

// awaitCommit lists a poll. It drops those that have given up, since the chain may stand still for long.
func (c *chain) awaitCommit(nonce uint64) {
	b := &c.barriers
	for ; b.any() && c.tips.Get(c.shard, b.nonces[0]) == nil; b.nonces = b.nonces[1:] {
		delete(b.listed, b.nonces[0])
	}
	b.add(nonce)
}

// checkBarriers follows a commit.
func (c *chain) checkBarriers() {
	nonces := c.barriers.nonces
	c.barriers = barriers{}
	for _, nonce := range nonces {
		switch p := c.tips.Get(c.shard, nonce); {
		case p == nil:
		case c.passed(p, &c.Certificate.Ballot):
			c.tips.Finish(nonce)
		default:
			c.barriers.add(nonce)
		}
	}
}
