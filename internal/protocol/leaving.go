package protocol

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// standing answers an AskStanding. What is on its way is told only of a desk that is leaving or has left, or to the chain's own key.
func (c *Core) standing(s *host.Replica, caller host.Caller, call *wire.Call, m *wire.AskStanding) {
	token, custody, own := call.Sender, call.KeyCustody(), call.Key != nil && *call.Key == m.Mailbox
	if m.Signer {
		c.reads.NameSigner(s, caller, token, m.Mailbox)
		return
	}
	if m.Room {
		c.h.ReplyNow(caller, &wire.Standing{TurnedDown: c.chains.TurnedDown(m.Mailbox)})
		return
	}
	if m.Through > 0 {
		c.undelivered(s, caller, call, m)
		return
	}
	if m.Teller {
		c.reads.StandingWithRole(s, caller, token, m.Mailbox)
		return
	}
	if m.LastLook {
		c.reads.LastLook(s, caller, token, m.Mailbox)
		return
	}
	if m.Towards == nil {
		c.reads.Standing(s, caller, token, m)
		return
	}
	if m.Start && !m.Fresh {
		standing := c.chains.Standing(m.Mailbox)
		standing.Blocked = c.outputs.Blocked(m.Mailbox, *m.Towards)
		c.h.ReplyNow(caller, standing)
		return
	}
	if m.Start {
		c.reads.StandingWithBank(s, caller, token, m.Mailbox, *m.Towards)
		return
	}
	reply := func() {
		standing := c.chains.Standing(m.Mailbox)
		if standing.Closed || standing.Leaving != nil {
			standing.Bouncing = standing.Closed && c.bounces.MayWait(m.Mailbox, *m.Towards)
			standing.Sending = standing.Bouncing || c.outputs.MayWait(m.Mailbox, *m.Towards)
		} else if own && c.chains.DeniesOwner(s, m.Mailbox, &custody) == nil {
			var read int
			standing.Sending, read = c.outputs.MayHold(m.Mailbox, *m.Towards)
			c.chains.Copied(read)
		}
		c.h.Reply(caller, standing)
	}
	c.reads.Settled(s, caller, m.Mailbox, func() { c.chains.Metered(caller, token, reply) })
}

// undelivered tells a key which of a chain's transitions may still have a note on its way to it.
func (c *Core) undelivered(s *host.Replica, caller host.Caller, call *wire.Call, m *wire.AskStanding) {
	if call.Key == nil {
		c.h.ReplyNow(caller, wire.Problemf(wire.Invalid, "only a key can ask what is on its way to it"))
		return
	}
	token, to, chain, through := call.Sender, *call.Key, m.Mailbox, m.Through
	c.reads.Fresh(s, caller, token, chain, func() {
		number, read := c.outputs.LastFor(chain, to, through)
		c.chains.Copied(read)
		c.h.Reply(caller, &wire.Standing{Undelivered: number})
	})
}
