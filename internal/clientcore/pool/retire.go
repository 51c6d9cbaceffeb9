package pool

// CloseIfUnused ends a connection that owes no answers, and blames nobody.
func (c *Conn) CloseIfUnused() {
	if len(c.open) == 0 {
		c.Closed(errUnused)
	}
}

// Retire says that the client should go on over another connection, to this address.
func (c *Conn) Retire(address string) {
	c.CloseIfUnused()
	c.replace(address)
}

// replace dials a successor. This connection serves until that is open, so a node that cannot be reached costs nothing.
func (c *Conn) replace(address string) {
	o := c.owner
	if o.conn == c && o.dialing == nil && c.pool.since(o.followed) > followEvery && c.pool.hasFreeSocket() {
		o.followed = c.pool.Now
		o.startDial(address)
	}
}
