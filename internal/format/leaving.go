package format

import "noterelay.example/noterelay/internal/format/codec"

// A closed chain consumes nothing, so operators send each payment that waits for it back to its payer.
// That note is a bounce. Its stamp names the closed chain and transition 0, which no commit can give,
// so only operators make one. It holds the payment as it was sealed, and the payer can open that.

// IsBounce reports whether a stamp, which may be nil, is that of a bounce.
func (s *Stamp) IsBounce() bool { return s != nil && s.Number == 0 }

// Bounces reports whether a note goes back if it waits for a closed chain. A direct note has no payer.
func (n *Note) Bounces() bool { return n.Stamp != nil && !n.Stamp.IsBounce() }

// Bounce returns the bounce of a payment to a closed chain of an account. Every operator makes the same one.
func Bounce(net *Network, account Hash, paid *Note) Note {
	n := NewNote(paid.Stamp.Partition, paid.ID.Time(), &Stamp{Account: account, Partition: paid.To})
	n.Sealed = codec.Encode(paid)
	n.Sealed = n.Sealed[:min(len(n.Sealed), MaxSealed)] // which cuts no note whose memo is within its limit
	n.Identify(net)
	return n
}

// Bounced returns the payment that a bounce holds.
func (n *Note) Bounced() (*Note, error) {
	paid := new(Note)
	return paid, codec.Decode(n.Sealed, paid)
}

// Leaving says, in the public part of a change, that a desk takes no more notes, and is about to have its chain closed.
type Leaving struct {
	Heir *Address // the desk that takes over its debts, if it has any
}

// Code implements codec.Value.
func (l *Leaving) Code(c *codec.Coder) { codec.Option(c, &l.Heir) }
