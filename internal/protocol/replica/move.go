package replica

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// In a planned move the target draws a ticket, and the source freezes for that
// ticket alone. So a handover that is repeated, or that an old disk replays, revives nothing.

// Ticket is what the target of a move shows its source, or 0.
func (r *Replica) Ticket() uint64 { return r.ticket }

// Heir is the ticket that the source of a move has frozen for, or 0.
func (r *Replica) Heir() uint64 { return r.heir }

// HeirKind is the best kind that can be inherited, on either side of a move.
func (r *Replica) HeirKind() wire.Kind { return r.heirKind }

// Inherited is the epoch that the source of the last move here froze in.
func (r *Replica) Inherited() format.Epoch { return r.inherited }

// DrawTicket readies a replica to inherit.
func (r *Replica) DrawTicket() {
	r.ticket, r.heir, r.heirKind = r.node.Rand.Uint64()|1, 0, wire.Current // never 0
	r.drewTicket = true
	r.save()
}

// FreezeFor freezes a replica for good, and leaves the very next epoch to the holder of a ticket.
//
// No peer records that epoch. It must stay this close to one that they did, so
// that whoever replaces the source, or later the heir, outranks them both.
func (r *Replica) FreezeFor(ticket uint64) {
	if r.mine != 0 {
		r.ticket, r.heir, r.heirKind = 0, ticket, r.kind
		r.LearnEpoch(r.node.Operator, r.mine+1)
	}
}

// Inherit ends a move, once all of a source that froze in an epoch is here.
func (r *Replica) Inherit(frozen format.Epoch, kind wire.Kind) {
	kind = max(kind, r.heirKind)
	switch {
	case kind == wire.Bad || r.epochs[r.node.Operator] != frozen+1:
		r.ticket = 0
		r.save()
		return
	case kind == wire.Current:
		r.take(frozen + 1)
	default:
		r.Claim()
	}
	r.kind, r.inherited, r.mark, r.counted = kind, frozen, stopMark{}, 0
	r.renewed = r.drewTicket
	r.save()
}
