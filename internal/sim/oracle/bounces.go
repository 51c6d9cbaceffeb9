package oracle

import "noterelay.example/noterelay/internal/format"

// bounce takes a note that sends a payment back or a bounce on, and holds the nodes to it that only the last of those is consumed.
func (o *Oracle) bounce(n *format.Note) *note {
	paid, _, err := n.Bounced()
	if err != nil || o.Head(paid.To) == 0 {
		Fail("wrong bounce", "note %s holds no payment to a desk: %v", Short(n.ID), err)
	}
	truth := o.known(paid)
	next := format.Bounce(o.net, o.Committed(paid.To, 1).Account, paid)
	for range n.Stamp.Index {
		truth = truth.giveWayTo(o.note(&next))
		next = o.passedToHeir(&next, paid)
	}
	if next.ID != n.ID {
		Fail("wrong bounce", "note %s is not the bounce of %s", Short(n.ID), Short(paid.ID))
	}
	return truth.giveWayTo(o.note(n))
}

func (o *Oracle) passedToHeir(bounce, paid *format.Note) format.Note {
	last := o.Committed(bounce.To, o.Head(bounce.To))
	if last == nil || last.Public().Leaving == nil || last.Public().Leaving.Heir == nil {
		Fail("wrong bounce", "note %s went on, and %s has no heir", Short(bounce.ID), Short(bounce.To))
	}
	salt := o.Committed(paid.Stamp.Partition, paid.Stamp.Number).Public().Salt
	return format.PassToHeir(o.net, bounce, *last.Public().Leaving.Heir, salt)
}

func (n *note) giveWayTo(bounce *note) *note {
	n.bounce = bounce
	n.checkBounce()
	return bounce
}

// settled reports whether a note is consumed, or its bounce is stored.
func (n *note) settled() bool { return n.consumer > 0 || n.bounce != nil && n.bounce.entries > 0 }

func (n *note) checkBounce() {
	if n.bounce != nil && n.consumer > 0 {
		Fail("consumed and bounced", "note %s went back to its payer, and transition %d consumes it", Short(n.ID), n.consumer)
	}
}
