package api

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// Operators send back each output that waits for a closed chain, in a bounce. They cannot read it, but its payer's
// output key opens it. If the payer has closed too, the bounce goes on to its heir, who has that key.

const (
	ReasonDeskLeft       = "the desk has left its account"
	reasonReturnCameBack = "this was sent back, but its payer has left its account"
	ReasonBounceSealed   = "it brings back a payment to a desk that has left, which is read when it is received"
)

// describeBounce fills in what can be seen of a bounce without its payer's key.
func (n *Incoming) describeBounce(bounce *format.Note) {
	n.Memo, n.Discarded = []byte(ReasonDeskLeft), ReasonBounceSealed
	if paid, _, err := bounce.Bounced(); err == nil && paid.Stamp != nil {
		n.Returns = &seal.Origin{Partition: paid.Stamp.Partition, Number: paid.Stamp.Number, Index: paid.Stamp.Index, Note: paid.ID}
	}
}

// DescribeBounced adds to describeBounce what the output says.
func DescribeBounced(n *Incoming, s slip.Slip) {
	n.Discarded, n.Reason = "", slip.PayeeLeft
	switch s := s.(type) {
	case *slip.Transfer:
		n.describePayment(KindReturn, s.Payment, n.Returns.Partition)
	case *slip.Deposit:
		n.Kind, n.Ref, n.Payee, n.Asset, n.Amount = KindDeclined, s.Ref, s.Payee, s.Asset, s.Amount
	case *slip.Return:
		n.describePayment(KindReturn, s.Payment, s.By)
		n.Memo, n.Returns = []byte(reasonReturnCameBack), nil
	case *slip.Estate:
		Describe(n, s, n.From)
	}
}

// DescribeBouncedPlain is describeBounced for an output of an earlier release.
func DescribeBouncedPlain(n *Incoming, plain *seal.Content) {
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
