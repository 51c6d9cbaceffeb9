package client

import (
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// Operators send back each output that waits for a closed chain, in a bounce. They cannot read it, but its payer's
// output key opens it. If the payer has closed too, the bounce goes on to its heir, who has that key.

const (
	reasonDeskLeft       = "the desk has left its account"
	reasonReturnCameBack = "this was sent back, but its payer has left its account"
	reasonBounceSealed   = "it brings back a payment to a desk that has left, which is read when it is received"
)

// describeBounce fills in what can be seen of a bounce without its payer's key.
func (n *Incoming) describeBounce(bounce *Note) {
	n.Memo, n.Discarded = []byte(reasonDeskLeft), reasonBounceSealed
	if paid, _, err := bounce.Bounced(); err == nil && paid.Stamp != nil {
		n.Returns = &Origin{Partition: paid.Stamp.Partition, Number: paid.Stamp.Number, Index: paid.Stamp.Index, Note: paid.ID}
	}
}

// openBounce completes a bounced slip, so that the loop need not open it. It runs outside the loop.
func (w *Writer) openBounce(note *Incoming) {
	bounce, key := note.opened.Bounce, seal.DeskOutputKey(w.client.net, w.key)
	if payer := bounce.Paid.Partition; payer != w.key.Address() {
		copy(key[:], w.readRecord(ledger.OutputKeyKey(payer)))
	}
	open := bounce.Open
	if s := open(key); s != nil {
		note.describeBounced(s)
		bounce.Open = func(with seal.OutputKey) slip.Slip {
			if with == key {
				return s
			}
			return open(with)
		}
	}
}

// describeBounced adds to describeBounce what the output says.
func (n *Incoming) describeBounced(s slip.Slip) {
	n.Discarded, n.Reason = "", slip.PayeeLeft
	switch s := s.(type) {
	case *slip.Transfer:
		n.describePayment(KindReturn, s.Payment, n.Returns.Partition)
	case *slip.Return:
		n.describePayment(KindReturn, s.Payment, s.By)
		n.Memo, n.Returns = []byte(reasonReturnCameBack), nil
	case *slip.Estate:
		n.describe(s, n.From)
	}
}

// describeBouncedPlain is describeBounced for an output of an earlier release.
func (n *Incoming) describeBouncedPlain(plain *seal.Content) {
	origin, memo := n.Returns, n.Memo
	n.describePlain(plain)
	n.Discarded, n.MemoUnproved = "", false
	switch {
	case n.Debts:
		n.Returns = origin
	case n.Returns == nil:
		n.Memo, n.Returns = memo, origin
	case !n.Declines(): // which stays a return, since a direct note brought no money
		n.Memo, n.Returns = []byte(reasonReturnCameBack), nil
	}
}

// readRecord reads a record from outside the loop.
func (w *Writer) readRecord(key string) (value []byte) {
	w.inLoop(func() {
		var err error
		value, err = w.recorded(key)
		if err != nil {
			w.core.Stop(err) // so that the note is not consumed unread
		}
	})
	return value
}
