package chain

import "noterelay.example/noterelay/internal/format"

// A term stands until a higher one is opened, however long its chain rests. So its owner can go on
// with no Prepare, as if it had never let the chain out of memory. If a higher term has been opened
// meanwhile, a majority refuses the Accept.
//
// The owner must remember all that it ever proposed in the term, or it could put a second transition
// at the same number. A crash can lose what left ahead of the disk, and a new epoch can lose anything.
// So a term names the process and the epoch, and only those resume it.

// nonce is what this process puts into the terms that it opens in this epoch.
func (c *chain) nonce() uint64 { return c.h.Session + uint64(c.shard.Mine()) }

// resumable reports whether the latest term known is this replica's own, and has committed the whole log.
// That shows that the term was open, and has finished with what it adopted.
func (c *chain) resumable() bool {
	own := format.Term{Counter: c.Promise.Counter, Operator: c.h.Self.Operator, Nonce: c.nonce()}
	return c.Promise == own && c.Tail.Term == own && c.Certificate.Ballot == c.Tail
}

func (c *chain) resumeTerm() {
	c.lead = &lead{term: c.Promise, resumed: true, proposed: c.Tail.Number}
	c.lead.begin(c.Tail.Number)
}
