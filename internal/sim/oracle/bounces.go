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
	truth.bounced = true
	truth.checkBounce()
	return o.note(n)
}

func (n *note) checkBounce() {
	if n.bounced && n.consumer > 0 {
		Fail("consumed and bounced", "note %s went back to its payer, and transition %d consumes it", Short(n.ID), n.consumer)
	}
}
