package replica

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// In a planned move the target draws a ticket, and the source freezes for that
// ticket alone. So a handover that is repeated, or that an old disk replays, revives nothing.

// Ticket is what the target of a move shows its source, or 0.
func (r *Replica) Ticket() uint64 { return r.ticket }

// DrewTicket reports whether this process has drawn that ticket, so that it did not come with an old disk.
func (r *Replica) DrewTicket() bool { return r.ticket != 0 && r.drewTicket }

// Heir is the ticket that the source of a move has frozen for, or 0.
func (r *Replica) Heir() uint64 { return r.heir }

// HeirKind is the best kind that can be inherited, on either side of a move.
func (r *Replica) HeirKind() wire.Kind { return r.heirKind }

// Inherited is the epoch that the source of the last move here froze in.
func (r *Replica) Inherited() format.Epoch { return r.inherited }

// DrawTicket readies a replica to inherit.
func (r *Replica) DrawTicket() {
	r.setTicket(r.node.Rand.Uint64() | 1) // never 0
	r.heir, r.heirKind, r.drewTicket = 0, wire.Current, true
	r.save()
}

func (r *Replica) setTicket(ticket uint64) { r.ticket, r.ticketReferees = ticket, 0 }

// Inherits reports whether the replica has a ticket that is good for a current shard, with no mark to spend.
func (r *Replica) Inherits() bool {
	return r.ticket != 0 && r.heirKind == wire.Current && !r.TicketMarked()
}

// MarkTicket is MarkStop for the target of a move, whose source may be frozen and so cannot mark the shard.
// The replica takes the mark when it inherits, as if the move had ended just before the stop.
// So does every image of it, in the same epoch, and only one of them can spend it.
func (r *Replica) MarkTicket(referees wire.OperatorSet) {
	r.assert(r.Inherits() && referees != 0 && !referees.Has(r.node.Operator), "an heir names other operators")
	r.ticketReferees = referees
	r.save()
}

// TicketMarked reports whether a clean stop has marked the replica's ticket.
func (r *Replica) TicketMarked() bool { return r.ticketReferees != 0 }

// FreezeFor freezes a replica for good, and leaves the very next epoch to the holder of a ticket.
//
// No peer records that epoch. It must stay this close to one that they did, so
// that whoever replaces the source, or later the heir, outranks them both.
func (r *Replica) FreezeFor(ticket uint64) {
	if r.mine != 0 {
		r.setTicket(0)
		r.heir, r.heirKind = ticket, r.kind
		r.LearnEpoch(r.node.Operator, r.mine+1)
	}
}

// Inherit ends a move, once all of a source that froze in an epoch is here.
func (r *Replica) Inherit(frozen format.Epoch, kind wire.Kind, source wire.Lineage) {
	var mark stopMark
	if r.TicketMarked() && kind == wire.Current {
		mark = stopMark{frozen + 1, r.ticketReferees, r.heirKind == wire.Current}
		kind = wire.Unproven
	}
	kind = max(kind, r.heirKind)
	switch {
	case kind == wire.Bad || r.epochs[r.node.Operator] != frozen+1:
		r.setTicket(0)
		r.save()
		return
	case kind == wire.Current || mark.proven:
		r.take(frozen + 1)
	default:
		r.Claim()
	}
	r.kind, r.inherited, r.mark, r.counted = kind, frozen, mark, 0
	r.lineage = lineage{Lineage: source}
	r.renewed = r.drewTicket
	r.save()
}
