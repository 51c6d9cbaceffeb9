package pool

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format/wire"
)

// A visitor is a client that has come for a call or two, as a wallet does. Its handshake is most of what it costs a node.
// In a surge thousands wait at once, and if waiting made each dearer, the backlog would keep itself going.
// So a visitor dials for no spare, to compare no operators, and seldom to flee a queue. See journal/surge.md.
const (
	// A visit ends with any of these.
	visitWrites = 4
	visitCalls  = 16
	visitTime   = 30 * time.Second

	// visitDelay is the most that a visitor puts up with. Credit keeps the delay of an operator that is merely full far shorter.
	visitDelay = 500 * time.Millisecond
)

// A visit is what tells a visitor from a client that stays.
type visit struct {
	began           time.Time // when it first needed an operator
	saved, answered int       // writes, and requests of any kind but Await
	orders          bool      // it has sent an awaited note
	pays            bool      // or is about to
	stays           bool      // its user has said so, by connecting ahead of any call
}

func (p *Pool) visiting() bool {
	young := p.since(p.began) < visitTime || p.crowdPause > 0 // being kept out earns no spare
	return !p.stays && p.saved < visitWrites && p.answered < visitCalls && young
}

// servesAVisit reports whether the client is a visitor, and the operator's delay is not worth another handshake to it.
func (o *operator) servesAVisit() bool { return o.pool.visiting() && o.grant.Delay() < visitDelay }

// keepsItsPlace reports whether a visitor should go on waiting at an operator that tells of a queue, which the others most likely have too.
// One alone may be slow, so the second half of its time is for trying the others.
func (p *Pool) keepsItsPlace() bool {
	queues := func(o *operator) bool {
		return o.servesAVisit() && o.up() && !o.isUnable() && slices.ContainsFunc(o.grant.Queued[:], retry.Queued)
	}
	stay := busyDialEvery
	if p.orders { // which end once a second operator is busy
		stay = retry.BusyLimit
	}
	return p.since(p.began) < min(stay, p.Timeout/2) && slices.ContainsFunc(p.operators, queues)
}

// answersAreLate reports whether an Await is likely to last, as are those of a crowd of other wallets.
func (c *Conn) answersAreLate() bool {
	return c.waitedOut || c.owner.busyWriting() || c.owner.grant.Delay() >= ailing
}

func (p *Pool) onlyReads() bool {
	for r := range p.retriers {
		if classOf(r.kind) != readClass {
			return false
		}
	}
	return !p.writes && !p.pays
}

// WillPay says that the client's next reads are for a payment, so a door should not take it for one that only reads.
func (p *Pool) WillPay() { p.pays = true }

// stretch has an Await outlast the lag that the door has told of, which a verdict meets several times.
// Each wait that ends empty costs its repeat, and a look at the teller's chain.
func (c *Conn) stretch(await *wire.Await) *wire.Await {
	stretched := *await
	stretched.Waited = max(await.Waited, wire.ToMillis(min(8*c.usual, c.pool.Timeout/4)))
	return &stretched
}
