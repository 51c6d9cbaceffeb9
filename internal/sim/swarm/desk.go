package swarm

import (
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/desk"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// takeoverTime is how long rivals may keep a chain from moving, on a calm network.
const takeoverTime = 3 * time.Second

// A liveDesk runs the client library's writer, and starts it again when it has been fenced or has crashed.
type liveDesk struct {
	*role
	inbox
	process *desk.Desk
	folder  *desk.Folder
	onKill  []func()
}

func (r *role) playLive() *liveDesk {
	d := &liveDesk{role: r, folder: desk.NewFolder()}
	r.desks = append(r.desks, d)
	d.start()
	r.breakLinks(func() *sim.Process { return d.process.Process })
	r.repeat(4*r.plan.Pace, func() {
		switch {
		case d.stopped():
			d.kill()
		case r.storm && r.plan.Crashes && r.Chance(0.3):
			d.restart()
		case r.busy:
			d.process.Whims = r.Rand.IntN(2 + r.plan.Pipeline/2)
			d.process.Do(func() {})
		}
	})
	return d
}

func (d *liveDesk) start() {
	d.inbox = newInbox(d.role)
	d.process = desk.Start(d.World, d.newProcess(d.key, pool.Config{}), d.folder, desk.Config{
		Wallet: d.binding == nil, Account: d.binding, Recovery: d.recoveryAddress(), Timeout: d.plan.Timeout, MaxPayments: max(d.plan.Burst, d.plan.Payroll),
		NoteSize: d.plan.PaymentSize, Mailbox: d, Keep: d.chooseKeep, OnStop: d.fenced, Ousted: d.ousted, Latest: d.latestAccount,
		Overdraws: func(*oracle.Order) bool { return d.storm && d.Chance(0.05) },
	})
	d.process.Do(d.process.Core.Want)
}

func (d *liveDesk) fenced(error) {
	d.Counts["desk fenced"]++
	d.process.Later(d.Within(6*d.plan.Pace), d.restart)
}

func (d *liveDesk) kill() {
	d.process.Kill()
	callers := d.onKill
	d.onKill = nil
	for _, tell := range callers {
		tell()
	}
}

func (d *liveDesk) restart() {
	d.kill()
	if d.plan.Crashes && d.Chance(0.2) {
		d.folder = desk.NewFolder()
	}
	if !d.stopped() {
		d.start()
	}
}

// Restart implements desk.Mailbox.
func (d *liveDesk) Restart(dropped []format.NoteID) {
	for _, id := range dropped {
		delete(d.taken, id)
	}
	for _, t := range d.process.Core.Pipeline() {
		for _, id := range t.Signed.Consumed {
			d.taken[id] = true
		}
	}
	d.runs = nil
	d.reading++
	d.fetch(d.reading, d.process.Core.Operator(), wire.Cursor{})
}

// fetch follows the mailbox, for as long as this process and this reading last.
func (d *liveDesk) fetch(reading, operator int, cursor wire.Cursor) {
	process := d.process
	again := func(pause time.Duration) {
		process.Later(pause, func() {
			if d.reading == reading {
				d.fetch(reading, operator, cursor)
			}
		})
	}
	if d.dormant && d.storm {
		again(d.plan.Pace)
		return
	}
	call := pool.Call{Body: &wire.Fetch{Cursor: cursor, Wait: true}, Key: &d.key, Prefer: &operator}
	process.Operators(func(p *pool.Pool) {
		p.Call(call, func(reply codec.Value, from int, _ error) {
			if page, ok := reply.(*wire.Page); ok && d.reading == reading {
				operator, cursor, d.runs = from, page.Cursor, append(d.runs, page.Runs...)
				process.Do(func() {})
			}
			again(0)
		})
	})
}

func (d *liveDesk) unfinished() error {
	core := d.process.Core
	if !d.twin && (!core.Writable() || len(core.Pipeline()) > 0) {
		return fmt.Errorf("desk %s has %d transitions uncommitted; writable: %t", oracle.Short(d.key.Address()), len(core.Pipeline()), core.Writable())
	}
	return nil
}

// endTwins ends the twins that have outlived the storm. One runs on until its next turn, and
// may win the chain with nothing to write, which is no stall.
func (r *run) endTwins() {
	for _, role := range r.roles {
		for _, d := range role.desks {
			if d.stopped() {
				d.kill()
			}
		}
	}
}

// takeOverTwice starts two standbys of one desk at the same moment, now that all is calm. One of them must soon be writing.
func (r *run) takeOverTwice() {
	owner := r.roles[0]
	if r.plan.Twins == 0 || len(owner.desks) == 0 || owner.desks[0].twin {
		return
	}
	r.endTwins()
	r.Logf("TWO STANDBYS")
	r.Counts["rival takeover"]++
	owner.desks[0].kill()
	var standbys []*desk.Desk
	for range 2 {
		config := desk.Config{Account: owner.binding, Latest: owner.latestAccount, Recovery: owner.recoveryAddress(), Timeout: r.plan.Timeout}
		standby := desk.Start(r.World, r.newProcess(owner.key, pool.Config{}), desk.NewFolder(), config)
		standby.Whims = 1
		standby.Do(standby.Core.Claim)
		standbys = append(standbys, standby)
	}
	head := r.Oracle.Head(owner.key.Address())
	if !r.RunUntil(takeoverTime, func() bool { return r.Oracle.Head(owner.key.Address()) > head }) && r.Err() == nil {
		oracle.Fail("rivals stall a chain", "neither of two standbys has committed in %v", takeoverTime)
	}
	for _, standby := range standbys {
		standby.Kill()
	}
	owner.desks[0].start()
}
