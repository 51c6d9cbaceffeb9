package swarm

import (
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// A client is anything that must have finished its work once the storm is over.
type client interface{ unfinished() error }

func (r *run) startClients() {
	p := &r.plan
	for i := range p.Desks + p.Lone {
		owner := &role{run: r, partition: &partition{key: r.NewKey()}, dormant: i == 0 && p.Dormant}
		r.roles, r.mailboxes = append(r.roles, owner), append(r.mailboxes, owner.key.Address())
		if i < p.Desks {
			owner.binding, r.account.Partitions = &r.account, append(r.account.Partitions, owner.key.Address())
			owner.planRecoveries()
		}
	}
	owners := r.roles
	for range p.Twins {
		r.roles = append(r.roles, &role{run: r, partition: pick(r.Rand, owners...).partition, twin: true})
	}
	for i, role := range r.roles {
		if p.Hostile && i == len(r.roles)-1 {
			r.clients = append(r.clients, role.playHostile())
		} else {
			r.clients = append(r.clients, role.playLive())
		}
	}
	for _, owner := range owners {
		r.clients = append(r.clients, owner.startOrders())
	}
	for range p.Wallets {
		r.clients = append(r.clients, r.newWallet())
	}
	for range p.Crowd {
		w := &sim.Writer{Client: r.NewClient(r.NewKey())}
		r.After(r.Within(p.Storm), func() { w.Submit(r.anyNode(), w.Next(nil)) })
	}
	r.repeat(4*p.Pace, func() { r.look(pick(r.Rand, owners...)) })
	if p.Desks > 0 {
		r.repeat(2*p.Pace, r.readRoot)
	}
	if p.Amendments {
		r.startAmending(owners[:p.Desks])
	}
}

// readRoot reads while there is news to read. The oracle judges the reply.
func (r *run) readRoot() {
	if r.storm || r.Oracle.Unfolded() != nil {
		r.NewClient(r.roles[0].key).Call(r.anyNode(), &wire.ReadRoot{Account: r.account})
	}
}

// look makes a one-off read of a partition, as a new process with its key.
func (r *run) look(d *role) {
	if !r.busy {
		return
	}
	c, n := r.NewClient(d.key), r.anyNode()
	head := r.Oracle.Head(c.Address)
	if r.plan.Unhandled > 0 && r.Chance(0.5) {
		c.Call(n, &wire.ReadKept{From: wire.KeptPlace{Number: r.Rand.Uint64N(head + 2), Source: r.Rand.Uint32N(2)}})
		return
	}
	switch r.Rand.IntN(4) {
	case 0:
		c.Call(n, &wire.ReadChain{Partition: c.Address, From: r.Rand.Uint64N(head + 2), Changes: r.Chance(0.5)})
	case 1:
		if len(d.history) > 0 {
			c.Call(n, &wire.Lookup{Mailbox: c.Address, Note: d.history[len(d.history)-1].Notes[0].ID})
		}
		if id, sent := r.Oracle.Latest(c.Address); sent {
			c.Call(n, &wire.Search{Address: c.Address, Note: id})
		}
	default:
		r.fetchOnce(c, n, &wire.Fetch{MaxBytes: pick[uint32](r.Rand, 0, 1, 600), Seen: r.Oracle.SomeSeen(c.Address)})
	}
}

func (r *run) fetchOnce(c *sim.Client, n *sim.Node, m *wire.Fetch) {
	call := c.Call(n, m)
	call.OnReply = func(reply codec.Value) {
		call.OnReply = nil
		page, ok := reply.(*wire.Page)
		if ok && page.Skipped != 0 {
			r.Counts["seen note skipped"]++
		}
		if ok && page.More {
			r.Counts["fetch of several pages"]++
			r.fetchOnce(c, n, &wire.Fetch{Cursor: page.Cursor, MaxBytes: m.MaxBytes, Seen: m.Seen})
		}
	}
}

// newProcess returns a process of the client library. Most clocks are right, and some are far off.
func (r *run) newProcess(key format.Key, config pool.Config) *sim.Process {
	config.Timeout = r.plan.Timeout
	process := r.NewProcess(key, config)
	process.Skew = pick(r.Rand, 0, 0, r.Within(r.plan.Skew), -r.Within(r.plan.Skew))
	return process
}

// breakLinks has a process's connections fail now and then, during the storm.
func (r *run) breakLinks(process func() *sim.Process) {
	if r.plan.LinkLife == 0 {
		return
	}
	r.repeat(r.plan.LinkLife, func() {
		if r.storm {
			process().BreakLinks()
		}
	})
}
