package protocol

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Foresee makes the reads that a Core will most likely make for the body of a call or of a peer's message,
// which must have passed wire's Check. Most wallets are in no node's memory, so in an old store
// those reads would be the loop's largest cost. Any goroutine may call it. The key is the caller's, or nil.
func Foresee(f *host.Foresight, key *format.Address, body codec.Value) {
	switch m := body.(type) {
	case *wire.Submit:
		foreseeTransition(f, m.Transition)
	case *wire.Accept:
		for _, t := range m.Entries {
			foreseeTransition(f, t)
		}
	case *wire.Commit:
		for _, t := range m.Entries {
			foreseeTransition(f, t)
		}
	case *wire.Fetch:
		if key != nil && m.Cursor.Session == 0 { // a later page is mostly a desk's, whose notes are in memory
			f.Touch(f.Key(host.TableChain, *key))
		}
	case *wire.Claim:
		if key != nil {
			chain.Foresee(f, *key)
		}
	case *wire.ReadChain:
		chain.Foresee(f, m.Partition)
	case *wire.Prepare:
		chain.Foresee(f, m.Partition)
	case *wire.Feed:
		if !m.Last { // a feed's last places are compared in memory
			for i := range m.Chains {
				f.Touch(f.Key(host.TableChain, m.Chains[i].Tail.Partition))
			}
		}
	}
}

// foreseeTransition leaves out the desks, which are in memory. A resumed term has no Prepare that would have read the record.
func foreseeTransition(f *host.Foresight, t *format.Transition) {
	if t.Account == (format.Hash{}) {
		f.Touch(f.Key(host.TableChain, t.Partition))
	}
}

// Network returns the node's network. It never changes, so any goroutine may ask.
func (c *Core) Network() *format.Network { return c.h.Net }
