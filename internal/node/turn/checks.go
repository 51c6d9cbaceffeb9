package turn

import "noterelay.example/noterelay/internal/format"

// Checks holds a worker's input back until the end of its pass, so that all the wallets' signatures
// in it are checked together. One frame has too few for that to pay. Only that worker may use it.
type Checks struct {
	format.Signatures
	held []func()
}

// Holding reports whether input must go through Hold, either for its own signatures or to keep its place.
func (c *Checks) Holding() bool { return c.Len()+len(c.held) > 0 }

// Hold has Release call take.
func (c *Checks) Hold(take func()) { c.held = append(c.held, take) }

// Release checks the signatures, and then lets the input go on in its order.
func (c *Checks) Release(net *format.Network) {
	c.Check(net)
	for _, take := range c.held {
		take()
	}
	clear(c.held)
	c.held = c.held[:0]
}
