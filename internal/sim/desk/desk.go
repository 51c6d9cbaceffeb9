// Package desk runs the client library's writer (internal/clientcore/writer) in a simulated world.
// Every decision is the library's. Only its host is played: the state folder, and what transitions hold.
package desk

import (
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/oracle"
)

var errOverdraft = errors.New("overdraft")

// A Mailbox gives a desk the notes to consume.
type Mailbox interface {
	Waiting() bool
	Take() []format.Run
	// Restart reads the mailbox again from the front, and lets these ids through once more.
	Restart(dropped []format.NoteID)
}

// Config describes a Desk.
type Config struct {
	Account     *format.Account // that a new chain is bound to, or nil
	Wallet      bool            // its chain is a lone one, and it may presume the head
	Recovery    format.Address  // that the chain names, if any
	Timeout     time.Duration
	MaxPayments int
	NoteSize    int                             // of its payments
	Mailbox     Mailbox                         // nil if the desk only pays
	Keep        func(after uint64) *format.Keep // optional
	Overdraws   func(*oracle.Order) bool        // optional
	Ousted      func(format.Key) bool           // optional: whether operators may deny the key
	Latest      func() *format.Account          // optional: Account with its amendments
	OnStop      func(cause error)               // optional
}

// A Desk is one process of a writer.
type Desk struct {
	*sim.Process
	Config
	Core  *writer.Machine
	Whims int              // transitions to write even with nothing in them
	Owed  []format.Address // each gets an output that no caller asks for, as from a teller with a backlog

	w        *sim.World
	signer   sim.Writer
	folder   *Folder
	head     format.Header
	unstored []func()      // edits of the folder, to go out with the next write
	synced   time.Duration // when the last write will have ended
	turn     int           // of the timer that counts
}

// Start opens a state folder in a new process. The desk sends nothing until it claims or pays.
func Start(w *sim.World, process *sim.Process, folder *Folder, config Config) *Desk {
	d := &Desk{Process: process, Config: config, w: w, folder: folder, head: folder.head}
	d.signer = sim.Writer{Client: w.NewClient(process.Key), Account: config.Account, Recovery: config.Recovery, NoteSize: config.NoteSize}
	limits := writer.Config{Network: w.Net, Key: process.Key, Timeout: config.Timeout, MaxPayments: config.MaxPayments}
	d.Core = writer.New(limits, host{d}, w.NewRand(), folder.left(w))
	return d
}

// Do makes a call of the writer, in a turn of its own.
func (d *Desk) Do(call func()) {
	d.Later(0, func() {
		d.Core.Now = d.Clock()
		call()
		wait := d.Core.Step()
		d.turn++
		if turn := d.turn; wait < writer.Never {
			d.Later(wait, func() {
				if d.turn == turn {
					d.Do(func() {})
				}
			})
		}
	})
}

// Pay asks for an order, with its name as the idempotency key if it is keyed. The oracle judges the answer.
// If the process is killed first, none comes.
func (d *Desk) Pay(order *oracle.Order, keyed bool, to format.Address, done func(writer.Result)) {
	p := &writer.Payment{Content: order, To: to, Bytes: d.NoteSize}
	if keyed {
		p.ID = order.Name
	}
	d.Do(func() {
		d.Core.Pay(p, func(result writer.Result) {
			d.w.Logf("desk %s: %s has outcome %d: %v", oracle.Short(d.signer.Address), order.Name, result.Outcome, result.Cause)
			switch result.Outcome {
			case writer.Saved:
				order.Saved(result.NoteID, result.Number)
			case writer.Refused:
				order.Refused()
			}
			done(result)
		})
	})
}

// host implements writer.Host.
type host struct{ *Desk }

func (d host) Later(job func()) { d.Do(job) }

func (d host) Stopped(cause error) {
	d.w.Logf("desk %s stops: %v", oracle.Short(d.signer.Address), cause)
	if !errors.Is(cause, writer.ErrFenced) && (d.Ousted == nil || !d.Ousted(d.Key)) {
		oracle.Fail("honest writer refused", "%v", cause)
	}
	if d.OnStop != nil {
		d.OnStop(cause)
	}
}

// Head returns the last transition that the desk knows to be committed.
func (d *Desk) Head() format.Leaf {
	if d.head.Number == 0 {
		return format.Leaf{}
	}
	return d.head.Leaf(d.w.Net)
}

func (d host) Recall(p *writer.Payment) (writer.Result, bool) {
	result, known := d.Inherited(p)
	if !known {
		result, known = d.folder.keys[p.ID]
	}
	return result, known
}

func (d host) Inherited(p *writer.Payment) (writer.Result, bool) {
	result, known := d.folder.inherited[p.ID]
	return result, known
}

func (d host) KnowsTime() bool { return true }

func (d host) Checked(*writer.Payment) bool { return true }

// Read asks the network for a page, so that it takes the time that it would, and may fail. The oracle supplies the rest.
func (d host) Read(c *writer.CatchUp) {
	if !c.Foreign {
		d.Do(func() { d.Core.CaughtUp(nil) })
		return
	}
	d.call(&wire.ReadChain{Partition: d.signer.Address, From: c.From}, func(_ codec.Value, err error) {
		if err == nil {
			d.inherit(c)
		}
		d.Core.CaughtUp(err)
	})
}

func (d host) inherit(c *writer.CatchUp) {
	o := d.w.Oracle
	for number := c.From; number <= c.Head; number++ {
		t := o.Committed(d.signer.Address, number)
		if number <= c.To {
			c.Headers = append(c.Headers, t.Header)
		}
		for _, paid := range o.Pays(t.Hash(d.w.Net)) {
			d.folder.inherited[paid.Order.Name] = resultOf(paid.Note, number, paid.Declined)
		}
	}
}

func (d host) MayPresume() bool { return d.Wallet }

// Peek believes one operator's head, however stale.
func (d host) Peek(c *writer.CatchUp) {
	d.call(&wire.ReadChain{Partition: d.signer.Address, From: wire.FromSnapshot}, func(reply codec.Value, _ error) {
		page, answered := reply.(*wire.History)
		// A page that stops short can name a head whose certificate has yet to leave its node. The real client claims then too.
		enough := answered && page.Head <= d.w.Oracle.Head(d.signer.Address)
		if enough {
			c.From, c.Head, c.Foreign = 1, page.Head, page.Head > 0
			d.inherit(c)
		}
		d.Core.Peeked(enough)
	})
}

func (d host) Rebuild(c *writer.CatchUp, refusals []*writer.Payment) error {
	d.w.Counts["desk rebuilt"]++
	d.head = d.w.Oracle.Committed(d.signer.Address, c.Head).Header
	d.write(nil, refusals)()
	return nil
}

func (d host) Claimed(_ *writer.CatchUp, unchanged bool) {
	if !d.Core.Confirmed() {
		d.w.Counts["head presumed"]++
	}
	if !unchanged && d.Mailbox != nil {
		d.Mailbox.Restart(nil)
	}
}

func (d host) Due() time.Duration {
	if d.Whims > 0 || len(d.Owed) > 0 || d.Mailbox != nil && d.Mailbox.Waiting() {
		return 0
	}
	return writer.Never
}

type draft struct {
	*Desk
	runs []format.Run
	pay  []format.Address
	owed []format.Address

	refusals int
}

func (d host) Draft() writer.Draft {
	next := &draft{Desk: d.Desk}
	if d.Mailbox != nil {
		next.runs = d.Mailbox.Take()
	}
	for len(d.Owed) > 0 && next.Bytes() < d.Core.HostRoom() {
		next.owed, d.Owed = append(next.owed, d.Owed[0]), d.Owed[1:]
	}
	return next
}

func (d *draft) Bytes() int { return len(d.owed) * d.NoteSize }

func (d *draft) Pay(p *writer.Payment) (fits bool, err error) {
	if order := p.Content.(*oracle.Order); order.SetAside || d.Overdraws != nil && d.Overdraws(order) {
		return true, errOverdraft
	}
	d.pay = append(d.pay, p.To)
	return true, nil
}

func (d *draft) Refuse(p *writer.Payment) writer.Place {
	if d.Account != nil || d.head.Number > 0 || len(d.Core.Pipeline()) > 0 || !d.empty() {
		d.refusals++
		return writer.InDraft
	}
	if !p.Aside {
		p.Content.(*oracle.Order).SetAside = true
		d.Core.SetAside(p)
	}
	return writer.Aside
}

func (d *draft) empty() bool { return len(d.runs)+len(d.pay)+len(d.owed)+d.refusals+d.Whims == 0 }

func (d *draft) End() (*writer.Transition, error) {
	if d.empty() {
		return nil, nil
	}
	d.Whims = max(d.Whims-1, 0)
	last := d.w.Oracle.Committed(d.signer.Address, d.head.Number)
	if pipeline := d.Core.Pipeline(); len(pipeline) > 0 {
		last = pipeline[len(pipeline)-1].Signed
	}
	d.signer.Last, d.signer.Roster = format.Header{}, format.RosterPlace{}
	if last != nil {
		d.signer.Last, d.signer.Roster = last.Header, last.Public().Roster
	}
	if d.Latest != nil {
		d.signer.Account = d.Latest()
	}
	if d.Keep != nil {
		d.signer.Keep = d.Keep(d.signer.Last.Number)
	}
	return &writer.Transition{Signed: d.signer.Next(d.runs, append(d.pay, d.owed...)...)}, nil
}

// Store makes the write durable at some moment before it reports, so a kill may or may not lose it.
func (d host) Store(t *writer.Transition, refusals []*writer.Payment) {
	if t != nil {
		t.Hash = t.Signed.Hash(d.w.Net)
		var paid []oracle.Paid
		for i, p := range t.Payments {
			if p.Declined == nil {
				p.NoteID = t.Signed.Outputs[i].ID
			}
			paid = append(paid, oracle.Paid{Order: p.Content.(*oracle.Order), Note: p.NoteID, Declined: p.Declined})
		}
		d.w.Oracle.Signed(t.Hash, paid)
	}
	sync, disk := d.write(t, refusals), d.w.Weather.Fsync
	d.Do(d.Core.Signed)
	d.synced = max(d.synced, d.w.Now) + disk.Least + d.w.Within(disk.Spread)
	d.Process.Later(d.synced-d.w.Now-disk.Least/2, sync)
	d.Process.Later(d.synced-d.w.Now, func() { d.Do(func() { d.Core.Stored(nil) }) })
}

func (d host) Committed(t *writer.Transition) {
	d.w.Counts["transition committed"]++
	d.head = t.Signed.Header
}

func (d host) Dropped(dropped []*writer.Transition) {
	var notes []format.NoteID
	for _, t := range dropped {
		d.unstored = append(d.unstored, func() { d.folder.drop(t) })
		notes = append(notes, t.Signed.Consumed...)
	}
	rejected := dropped[0].Rejected
	switch {
	case rejected == nil:
		d.w.Counts["transition dropped"]++
	case rejected.Reason == wire.Spent:
		notes = slices.DeleteFunc(notes, func(id format.NoteID) bool { return slices.Contains(rejected.Notes, id) })
	default:
		for _, p := range dropped[0].Payments {
			if rejected.Reason == wire.DiskFull || slices.Contains(rejected.Notes, p.NoteID) {
				d.Core.Postpone(p.To)
			}
		}
	}
	if d.Mailbox != nil {
		d.Mailbox.Restart(notes)
	}
}

// write returns the step that makes a write durable, with the head and the edits that waited for it.
func (d *Desk) write(t *writer.Transition, refusals []*writer.Payment) (sync func()) {
	edits, head := d.unstored, d.head
	d.unstored = nil
	return func() {
		for _, edit := range edits {
			edit()
		}
		d.folder.put(head, t, refusals)
	}
}

func (d *Desk) call(read *wire.ReadChain, done func(codec.Value, error)) {
	d.Operators(func(p *pool.Pool) {
		p.Call(pool.Call{Body: read, Key: &d.Key}, func(reply codec.Value, _ int, err error) { d.Do(func() { done(reply, err) }) })
	})
}
