package oracle

import "noterelay.example/noterelay/internal/format"

// bounce takes a note that sends a payment back, and holds the nodes to it that the payment is never consumed.
func (o *Oracle) bounce(n *format.Note) *note {
	paid, err := n.Bounced()
	if err != nil {
		Fail("wrong bounce", "note %s holds no payment: %v", Short(n.ID), err)
	}
	first := o.Committed(paid.To, 1)
	if first == nil || format.Bounce(o.net, first.Account, paid).ID != n.ID {
		Fail("wrong bounce", "note %s is not the bounce of %s", Short(n.ID), Short(paid.ID))
	}
	truth := o.known(paid)
	truth.bounce = o.note(n)
	truth.checkBounce()
	return truth.bounce
}

// settled reports whether a note is consumed, or its bounce is stored.
func (n *note) settled() bool { return n.consumer > 0 || n.bounce != nil && n.bounce.entries > 0 }

func (n *note) checkBounce() {
	if n.bounce != nil && n.consumer > 0 {
		Fail("consumed and bounced", "note %s went back to its payer, and transition %d consumes it", Short(n.ID), n.consumer)
	}
}
