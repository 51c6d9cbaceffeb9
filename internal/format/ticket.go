package format

import "noterelay.example/noterelay/internal/format/codec"

// A Ticket marks an output as the answer to a request. It is in the clear, so that an operator
// can hand the answer to whoever asked, and only they can tell what it will be.
type Ticket [4]byte

// TicketAt is where a ticket lies in an output's sealed bytes.
const TicketAt = 32

// Code implements codec.Value.
func (t *Ticket) Code(c *codec.Coder) { c.Fixed(t[:]) }

// Bears reports whether n is an output with this ticket.
func (n *Note) Bears(t Ticket) bool {
	return n.Stamp != nil && len(n.Sealed) >= TicketAt+len(t) && Ticket(n.Sealed[TicketAt:]) == t
}
