package format

import "noterelay.example/noterelay/internal/format/codec"

// A closed chain consumes nothing, so operators send each payment that waits for it back to its payer.
// That note is a bounce. Its stamp names the closed chain and transition 0, which no commit can give,
// so only operators make one. It holds the payment as it was sealed, and the payer can open that.
//
// If the payer has closed too, operators pass the bounce on to its heir, with the payment's salt.
// The stamp's index counts how often they have. The payer has left the heir a key that opens its outputs.

// MaxHeirs is how often a bounce is passed on. No account has room for a longer line of heirs, so this ends only a circle.
const MaxHeirs = MaxPartitions - 1

// LeaverToken stands for the sender of the outputs of a desk that is leaving or has left.
var LeaverToken = TokenID{15: 1}

// IsBounce reports whether a stamp, which may be nil, is that of a bounce.
func (s *Stamp) IsBounce() bool { return s != nil && s.Number == 0 }

// Bounce returns the bounce of a payment to a closed chain of an account. Every operator makes the same one.
func Bounce(net *Network, account Hash, paid *Note) Note {
	n := NewNote(paid.Stamp.Partition, paid.ID.Time(), &Stamp{Account: account, Partition: paid.To})
	n.Sealed = codec.Encode(paid)
	n.Sealed = n.Sealed[:min(len(n.Sealed), MaxSealed)] // which cuts no note whose memo is within its limit
	n.Identify(net)
	return n
}

// Inherited reports whether a stamp, which may be nil, is that of a bounce that was passed on to an heir.
func (s *Stamp) Inherited() bool { return s.IsBounce() && s.Index > 0 }

// PassToHeir returns what the heir of a closed chain gets in place of a bounce. Every operator makes the same note.
// The salt is that of the payment, and is ignored if the bounce has it already.
func PassToHeir(net *Network, bounce *Note, heir Address, salt Salt) Note {
	stamp := *bounce.Stamp
	stamp.Index++
	n := NewNote(heir, bounce.ID.Time(), &stamp)
	if !bounce.Stamp.Inherited() {
		n.Sealed = salt[:]
	}
	n.Sealed = append(n.Sealed, bounce.Sealed...)
	n.Sealed = n.Sealed[:min(len(n.Sealed), MaxSealed)]
	n.Identify(net)
	return n
}

// Bounced returns the payment that a bounce holds, and for an heir its salt.
func (n *Note) Bounced() (paid *Note, salt Salt, err error) {
	rest := n.Sealed
	if n.Stamp.Inherited() {
		rest = rest[copy(salt[:], rest):]
	}
	paid = new(Note)
	return paid, salt, codec.Decode(rest, paid)
}

// Leaving says, in the public part of a change, that a desk takes no more notes, and is about to have its chain closed.
type Leaving struct {
	Heir *Address // the desk that takes over its debts, if it has any
}

// Code implements codec.Value.
func (l *Leaving) Code(c *codec.Coder) { codec.Option(c, &l.Heir) }
