package swarm

import (
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// A crowd offers a Load's notes through the client library, and records what becomes of each.
type crowd struct {
	*run
	load    *Load
	wallets []*sim.Process
	stopped bool

	offers      []*offer // in the order that they were made
	saved       []*offer // and that they were saved
	open        int
	mostSockets int
	recovery    time.Duration
	unrecovered error
	levels      []time.Duration
}

// An offer is one note or payment.
type offer struct {
	id           format.NoteID
	to           format.Address
	payer        *role // nil for a wallet's note
	began, ended time.Duration
	saved        bool
}

func (c *crowd) start() {
	for range c.load.Wallets {
		c.wallets = append(c.wallets, c.newProcess(c.NewKey(), pool.Config{}))
		c.absent = append(c.absent, c.NewKey().Address())
	}
	c.clients = append(c.clients, c)
	c.atRate(1-c.load.Payments, c.send)
	c.atRate(c.load.Payments/float64(max(c.load.Payroll, 1)), c.payOut)
	c.atRate(c.load.Polls, c.poll)
}

// atRate calls step at random times, this often for each note of the load's rate.
func (c *crowd) atRate(share float64, step func()) {
	if share == 0 {
		return
	}
	gap := c.Rand.ExpFloat64() / (share * float64(c.load.rateAt(c.Now)))
	c.After(time.Duration(gap*float64(time.Second)), func() {
		if !c.stopped {
			step()
			c.mostSockets = max(c.mostSockets, c.Sockets)
			c.atRate(share, step)
		}
	})
}

func (c *crowd) newOffer(to format.Address) *offer {
	o := &offer{to: to, began: c.Now}
	c.offers = append(c.offers, o)
	c.open++
	return o
}

func (c *crowd) end(o *offer, id format.NoteID, saved bool) {
	o.id, o.ended, o.saved = id, c.Now, saved
	c.open--
	if saved {
		c.saved = append(c.saved, o)
	}
}

// probe offers one of each kind of traffic, so that a thin crowd too shows its usual latency.
func (c *crowd) probe() {
	c.send()
	if c.load.Payments > 0 {
		c.payOut()
	}
}

// send has a wallet send a note, and again for as long as it is in doubt.
func (c *crowd) send() {
	wallet, o := pick(c.Rand, c.wallets...), c.newOffer(pick(c.Rand, c.mailboxes...))
	notes := []format.Note{c.NewNote(o.to, c.load.NoteSize)}
	var post func(again bool)
	ended := func(_ int, verdict pool.Verdict) {
		switch {
		case verdict.Err == nil:
			c.Oracle.NoteSaved(notes[0].ID)
		case verdict.Doubt:
			c.After(0, func() { post(true) })
			return
		default:
			c.Oracle.NoteRefused(&notes[0])
		}
		c.end(o, notes[0].ID, verdict.Err == nil)
	}
	post = func(again bool) { wallet.Operators(func(p *pool.Pool) { p.Post(notes, again, ended) }) }
	post(false)
}

// payOut has a desk pay wallets that do not collect.
func (c *crowd) payOut() {
	payer := pick(c.Rand, c.roles...)
	d := payer.desks[0].process
	for range max(c.load.Payroll, 1) {
		o := c.newOffer(pick(c.Rand, c.absent...))
		o.payer = payer
		d.Pay(&oracle.Order{Name: fmt.Sprint("payout ", len(c.offers))}, false, o.to, func(result writer.Result) {
			c.end(o, result.NoteID, result.Outcome == writer.Saved)
		})
	}
}

func (c *crowd) poll() {
	wallet := pick(c.Rand, c.wallets...)
	wallet.Operators(func(p *pool.Pool) {
		p.Call(pool.Call{Body: &wire.Fetch{}, Key: &wallet.Key}, func(codec.Value, int, error) {})
	})
}

func (c *crowd) unfinished() error {
	if c.open > 0 {
		return fmt.Errorf("the crowd has %d notes without an outcome", c.open)
	}
	return nil
}

// watchLevel records how long a node that has just started takes to hold all that was saved until a moment ago.
func (c *crowd) watchLevel(n *sim.Node) {
	const moment = 500 * ms
	began, next := c.Now, 0
	lacks := func(o *offer) bool {
		mine := n.Durable.Shard(c.Net.ShardOf(o.to)).Epochs() != nil
		return mine && !n.Durable.Holds(o.id) && !c.Oracle.Consumed(o.id)
	}
	var look func()
	look = func() {
		for next < len(c.saved) && !lacks(c.saved[next]) {
			next++
		}
		if next == len(c.saved) || c.Now-c.saved[next].ended < moment {
			c.levels = append(c.levels, c.Now-began)
		} else {
			c.After(50*ms, look)
		}
	}
	look()
}
