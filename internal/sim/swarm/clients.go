package swarm

import (
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

func (r *run) startClients() {
	p := &r.plan
	for i := range p.Desks + p.Lone {
		d := r.newDesk(r.NewKey())
		r.mailboxes = append(r.mailboxes, d.Address)
		if i < p.Desks {
			d.Account, r.account.Partitions = &r.account, append(r.account.Partitions, d.Address)
		}
	}
	owners := r.desks
	owners[0].dormant = p.Dormant
	for range p.Twins {
		original := pick(r.Rand, owners...)
		twin := r.newDesk(original.Key)
		twin.Account, twin.twin = original.Account, true
	}
	r.desks[len(r.desks)-1].hostile = p.Hostile
	for range p.Wallets {
		w := &wallet{run: r, Client: r.NewClient(r.NewKey())}
		r.wallets = append(r.wallets, w)
		r.repeat(2*p.Pace, w.pay)
	}
	for range p.Crowd {
		w := &sim.Writer{Client: r.NewClient(r.NewKey())}
		r.After(r.Within(p.Storm), func() { w.Submit(r.anyNode(), w.Next(nil)) })
	}
	r.repeat(4*p.Pace, func() { r.look(pick(r.Rand, owners...)) })
	if p.Desks > 0 {
		r.repeat(2*p.Pace, r.readRoot)
	}
}

// readRoot reads while there is news to read. The oracle judges the reply.
func (r *run) readRoot() {
	if r.storm || r.Oracle.Unfolded() != nil {
		r.desks[0].Call(r.anyNode(), &wire.ReadRoot{Account: r.account})
	}
}

// look makes a one-off read of a partition, as a new process with its key.
func (r *run) look(d *desk) {
	if !r.busy {
		return
	}
	c, n := r.NewClient(d.Key), r.anyNode()
	if r.plan.Unhandled > 0 && r.Chance(0.5) {
		c.Call(n, &wire.ReadKept{From: wire.KeptPlace{Number: r.Rand.Uint64N(d.Last.Number + 2), Source: r.Rand.Uint32N(2)}})
		return
	}
	switch r.Rand.IntN(4) {
	case 0:
		c.Call(n, &wire.ReadChain{Partition: d.Address, From: r.Rand.Uint64N(d.Last.Number + 2), Changes: r.Chance(0.5)})
	case 1:
		if len(d.history) > 0 {
			c.Call(n, &wire.Lookup{Mailbox: d.Address, Note: d.history[len(d.history)-1].Notes[0].ID})
		}
	default:
		r.fetchOnce(c, n, &wire.Fetch{MaxBytes: pick[uint32](r.Rand, 0, 1, 600)})
	}
}

func (r *run) fetchOnce(c *sim.Client, n *sim.Node, m *wire.Fetch) {
	call := c.Call(n, m)
	call.OnReply = func(reply codec.Value) {
		call.OnReply = nil
		if page, ok := reply.(*wire.Page); ok && page.More {
			r.Counts["fetch of several pages"]++
			r.fetchOnce(c, n, &wire.Fetch{Cursor: page.Cursor, MaxBytes: m.MaxBytes})
		}
	}
}

// A wallet sends direct notes, and hedges: with no answer, the same bytes go to another operator.
type wallet struct {
	*run
	*sim.Client
	open []*payment
}

type payment struct {
	format.Note
	attempts int // that were not declined
}

func (w *wallet) pay() {
	if !w.busy || len(w.open) > 4*w.plan.Burst {
		return
	}
	batch := make([]*payment, 1+w.Rand.IntN(w.plan.Burst))
	for i := range batch {
		batch[i] = &payment{Note: w.NewNote(pick(w.Rand, w.mailboxes...), w.plan.NoteSize)}
	}
	w.open = append(w.open, batch...)
	w.send(batch, 0)
}

func (w *wallet) send(batch []*payment, try int) {
	batch = slices.DeleteFunc(batch, func(p *payment) bool { return !slices.Contains(w.open, p) })
	if len(batch) == 0 {
		return
	}
	m := new(wire.Send)
	for _, p := range batch {
		p.attempts++
		m.Notes = append(m.Notes, p.Note)
	}
	if try > 0 {
		w.Counts["note hedged"]++
	}
	w.Call(w.anyNode(), m).OnReply = w.onReply
	w.After(w.backoff(try), func() { w.send(batch, try+1) })
}

func (w *wallet) onReply(reply codec.Value) {
	w.open = slices.DeleteFunc(w.open, func(p *payment) bool {
		switch m := reply.(type) {
		case *wire.Receipts:
			return slices.ContainsFunc(m.Notes, func(s wire.Saved) bool { return s.ID == p.ID })
		case *wire.Problem:
			if m.Reason != wire.InDoubt && slices.Contains(m.Notes, p.ID) {
				// Once the storm is over it insists, so that a network that refuses everything cannot pass.
				p.attempts--
				if p.attempts == 0 && w.storm {
					w.Counts["note refused"]++
					return true
				}
			}
		}
		return false
	})
}

func (w *wallet) unfinished() error {
	if len(w.open) > 0 {
		return fmt.Errorf("a wallet has %d notes without a receipt", len(w.open))
	}
	return nil
}
