package chain

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A certificate covers the whole log up to it, and the writer has its answer from the owner. So the other
// replicas need only some of a busy chain's certificates. The owner announces at once after a pause, and
// from then on at each tick. The deliveries of outputs are told in the same message.

// news is what an owner has yet to tell the other replicas.
type news struct {
	untold    bool     // the chain's certificate
	cost      uint64   // of the entries that were committed since the last announcement
	delivered []uint64 // transitions whose outputs are all saved

	told       uint64        // the number that was last announced
	quietUntil time.Duration // a tick after that
	awaited    uint64        // a reader waits for the log up to here
}

// announceSoon follows a certificate of this replica's own making. That of an empty chain only grants a claim.
func (c *chain) announceSoon() {
	n := &c.news
	n.untold = c.committed() > 0
	paying := c.spares.entry != nil && len(c.spares.entry.Outputs) > 0 // one message will tell of the delivery too
	due := c.h.Now >= n.quietUntil && !paying
	urgent := n.told < n.awaited || n.cost == 0 // a reader waits, or it only confirms a new term
	if due || urgent || n.cost >= waypointCost {
		c.announce()
	}
}

// announce sends the news, if there is any. A peer that is far behind has not had the entries: it will read them from the feed.
func (c *chain) announce() {
	n := &c.news
	if !n.untold {
		return
	}
	keepsUp := func(operator uint8) bool {
		home := c.h.Home(operator, c.shard.ID)
		return c.h.Others(operator) && c.h.KeepsUp(home) && !c.h.StaysApart(c.shard, home)
	}
	m := &wire.Commit{Certificate: c.Certificate, Delivered: n.delivered, Claim: c.Claim}
	if c.spares.entry == nil {
		c.h.Broadcast(c.shard, keepsUp, m)
	} else {
		c.h.Broadcast(c.shard, func(operator uint8) bool { return c.spares.isVoter(operator) && keepsUp(operator) }, m)
		c.h.Broadcast(c.shard, func(operator uint8) bool { return c.spares.isSpare(operator) && keepsUp(operator) }, c.forSpares(m))
		c.spares = spares{}
	}
	if n.cost > 0 {
		n.quietUntil = c.h.Now + tickEvery
	}
	n.untold, n.cost, n.delivered, n.told = false, 0, nil, c.committed()
}

// hurry is for a reader at another replica, who waits until that has committed the log as it is now.
func (c *chain) hurry() {
	c.news.awaited = c.Tail.Number
	c.announce()
}

// TellDelivered passes on the news of a transition's outputs, which means nothing to a peer until it has the commit.
func (cs *Chains) TellDelivered(s *host.Replica, m *wire.Delivered) {
	if c := cs.loaded[m.Partition]; c != nil && c.news.untold {
		if len(m.Waiting) == 0 && len(c.news.delivered) < wire.MaxTail {
			c.news.delivered = append(c.news.delivered, m.Number)
			if c.spares.entry != nil {
				c.announce()
			}
			return
		}
		c.announce()
	}
	cs.h.Broadcast(s, cs.h.Others, m)
}

// OnCertificate takes a certificate, or fetches the entries that it lacks for it.
func (cs *Chains) OnCertificate(from host.Source, m *wire.Commit) {
	if cs.passesOver(from.Shard, m.Partition) {
		return
	}
	c := cs.get(from.Shard, m.Partition)
	c.claim(m.Claim)
	for _, number := range m.Delivered {
		if number <= c.committed() {
			cs.outputs.AllDelivered(c.name, number)
		} else if number <= c.Tail.Number { // a rival's entry there will be dropped with its mark
			c.entry(number).delivered = true
		}
	}
	if !c.learn(&m.Certificate, m.Entries) {
		cs.Want(from.Shard, from.NodeID, &wire.Summary{Tail: m.Ballot, Committed: m.Number})
	}
}
