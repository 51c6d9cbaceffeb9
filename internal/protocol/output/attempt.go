package output

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// An attempt is one sending of a transition's outputs, with the answers so far.
type attempt struct {
	*pending
	saved               map[format.NoteID]bool
	full                []format.NoteID
	outputs, unanswered int
	bytes               int // if it is a retry
}

func (o *Outputs) send(p *pending, outputs []format.Note, resent int) {
	ticket := o.h.Nonce()
	o.attempts[ticket] = &attempt{pending: p, saved: make(map[format.NoteID]bool, len(outputs)), outputs: len(outputs), unanswered: len(outputs), bytes: resent}
	p.due, o.resending = 0, o.resending+resent
	o.h.After(wire.DoubtAfter+o.patience(), func() { o.settle(ticket) }) // sooner, a slow answer would count for nothing
	if len(p.blocked) > 0 && o.Leaves(p.shard, p.partition) {            // its colleagues' mailboxes then have no quota
		o.Send(host.Caller{Node: o.h.Self, Conn: wire.OutputsConn, ID: ticket}, format.LeaverToken, outputs)
		return
	}
	o.Send(host.Caller{Node: o.h.Self, Conn: wire.OutputsConn, ID: ticket}, p.token, outputs)
}

// OnReply takes an answer to Send.
func (o *Outputs) OnReply(r *wire.Reply) {
	a := o.attempts[r.ID]
	if a == nil {
		return
	}
	switch m := r.Body.(type) {
	case *wire.Receipts:
		for i := range m.Notes {
			a.saved[m.Notes[i].ID] = true
		}
		a.unanswered -= len(m.Notes)
	case *wire.Problem:
		a.unanswered -= len(m.Notes)
		if m.Reason == wire.MailboxFull {
			a.full = append(a.full, m.Notes...)
		}
	}
	if a.unanswered <= 0 {
		o.settle(r.ID)
	}
}

// settle ends an attempt, and tells the peers what is left.
func (o *Outputs) settle(ticket uint64) {
	a := o.attempts[ticket]
	if a == nil {
		return
	}
	delete(o.attempts, ticket)
	p := a.pending
	o.resending -= a.bytes
	defer o.resend()
	if o.pending[p.source] != p {
		return
	}
	var left []format.Note
	if len(a.saved) == a.outputs { // as nearly always, and then they need not be read
		o.finish(p)
	} else {
		left = o.strike(p, func(n format.Note) bool { return a.saved[n.ID] })
	}
	news := &wire.Delivered{OfChain: wire.OfChain{Partition: p.partition}, Number: p.number}
	var blocked []format.Address
	for _, n := range left {
		news.Waiting = append(news.Waiting, n.Stamp.Index)
		if slices.Contains(a.full, n.ID) {
			blocked = append(blocked, n.To)
		}
	}
	if len(a.saved) > 0 || len(blocked) == len(left) { // otherwise another operator may do better
		o.Tell(p.shard, news)
	}
	if len(left) > 0 {
		if len(a.saved) > 0 { // the recipient is making room, so more will fit soon
			p.pause = firstRetry
		}
		o.block(p, blocked)
		o.retryIn(p, o.h.Jitter(p.pause))
		p.pause = min(2*p.pause, lastRetry)
	}
}
