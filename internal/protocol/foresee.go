package protocol

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Foresee makes the reads that the Core will most likely make for the body of a call or of a peer's message,
// which must have passed wire's Check. Most wallets are in no node's memory, so in an old store
// those reads would be the loop's largest cost. Any goroutine may call it. The key is the caller's, or nil.
func (c *Core) Foresee(f *host.Foresight, key *format.Address, body codec.Value) {
	switch m := body.(type) {
	case *wire.Forward:
		c.Foresee(f, m.Key, m.Body)
	case *wire.Submit:
		c.foreseeTransition(f, m.Transition)
	case *wire.Accept:
		for _, t := range m.Entries {
			c.foreseeTransition(f, t)
		}
	case *wire.Commit:
		for _, t := range m.Entries {
			c.foreseeTransition(f, t)
		}
	case *wire.Fetch:
		if key != nil && m.Cursor.Session == 0 { // a later page is mostly a desk's, whose notes are in memory
			c.chains.ForeseeBrief(f, *key)
		}
	case *wire.Claim:
		if key != nil {
			c.chains.Foresee(f, *key)
		}
	case *wire.ReadChain:
		if m.From == wire.FromSnapshot {
			c.chains.ForeseeHead(f, m.Partition)
		} else {
			c.chains.Foresee(f, m.Partition)
		}
	case *wire.Prepare:
		c.chains.Foresee(f, m.Partition)
	case *wire.Feed:
		if !m.Last { // a feed's last places are compared in memory
			for i := range m.Chains {
				c.chains.ForeseeBrief(f, m.Chains[i].Tail.Partition)
			}
		}
	}
}

// foreseeTransition leaves out the desks, which are in memory. A resumed term has no Prepare that would have read the record.
func (c *Core) foreseeTransition(f *host.Foresight, t *format.Transition) {
	if t.Account == (format.Hash{}) {
		c.chains.ForeseeRecord(f, t.Partition)
	}
}

// Network returns the node's network. It never changes, so any goroutine may ask.
func (c *Core) Network() *format.Network { return c.h.Net }
